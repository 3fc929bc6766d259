# L641: `client init` replaced a client that was created during its prompt

**Found.** A model, by searching for the cause of S556 elsewhere. If the user left the prompt open, joined in another terminal or on the
page, and answered the prompt later, new keys replaced `identity.key`. Nothing could open the store any more.

**Cause.** The directory was tested only before the prompt. `client restore` had the same order.

**Fix.** Both commands test it again after the prompt.

**Cost.** None.

**Test.** `client_that_is_created_during_the_prompt_is_kept`.
