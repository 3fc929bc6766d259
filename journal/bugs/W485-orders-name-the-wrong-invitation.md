# W485: orders named the wrong invitation

**Found by** two models that followed the organizer's guide on processes.

| how it showed | cause | fix |
|---|---|---|
| `add-mailboxes` refused a client that had joined with the invitation before a `reissue`. | An import kept the registry's expiry, which identifies a grant. | It takes the expiry of the grant that has joined, for all mailboxes of that invitation. |
| After a restore, `set-announcers` named an unused second invitation of the name. | It took the lowest identifier. | It and `reissue` take the highest one that has joined, as contacts do. |
| `revoke-online`, `import-members` and `invite-client` ended in a refusal that advised the import. | `revoke-online` only read its members file. | It updates the file, and the refusal names the step. |

**Tests.** `client_that_has_joined_with_a_replaced_invitation_gets_mailboxes` and `announcer_is_the_client_that_has_joined_under_the_name` failed before. The test of the guides
covers the third.

**Cost.** One more query of the servers after `revoke-online --members`.
