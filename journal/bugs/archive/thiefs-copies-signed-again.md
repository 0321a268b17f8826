# A depositor signed a thief's revoked copies again

**Found** by an independent record of commands under load, by a model. A revocation set aside a thief's change and the depositor's on top of it. The depositor's next `place` listed the thief's copies under its own key, after reading 16 KiB of each. One was 97% zeros.

**Cause.** Every displaced change counted as the folder's own, also one that it had only fetched.

**Fix.** Only changes in the folder's [journal](../../decisions/journal-of-signed-changes.md) are signed again. If one of those edits an item that a fetched change had edited before, the holders that the fetched change added are left out.

**Cost.** None measured. Changes from before the journal still all count as the folder's own.

**Test.** `TestOnlyTheFoldersOwnCopiesAreListedAgain`.
