# W604: a released text to a group was shown twice

**Found** by a model that tested on real processes, with an original and its restored client that both sent a text.

| cause | fix |
|---|---|
| A released text stated its first identifier only if its header had left. A backup can have that identifier in any case. | Each release under a new identifier states it. A restore marks the texts that were held already as possibly sent. |
| A duplicate that followed a gap was shown, in order to report that. | The next text reports the gap, as in a conversation with a contact. |

**Test.** `text_that_the_original_and_its_restored_client_release_is_shown_once`.

**Cost.** The cancellation of a released text always says that it may arrive.
