# Routes succeeded for an unknown contact

**Found.** A model that tested the programs found that four routes of `conversations/999` returned 200 or 204.

**Cause.** They never resolved the identifier.

**Fix.** Each method of a conversation resolves its contact first.

**Tests.** `each_method_of_a_conversation_refuses_an_unknown_contact`.

**Cost.** These requests read the directory's index.
