# Revoking a key cancelled the operator's own changes

**Found** by an independent test of the operator's tools, by a model. After `group remove bo` and `keys revoke bo` in one epoch, Bo was a member again. A takedown and a deposit went the same way. Every command exited with 0.

**Cause.** Auditors set aside all that followed a revoked key's pending change. The revoking folder went back without a note, and `undo` deleted the drafts of every key.

**Fix.** Auditors [spare such changes](../../decisions/revocation-spares-other-keys.md). If the folder's own are set aside all the same, the [journal](../../decisions/journal-of-signed-changes.md) has them, and the command exits with 1. `undo` deletes only the stolen keys' drafts.

**Tests.** `TestARevocationSparesTheChangesThatAnotherKeyHasBuiltOn`, `TestAChangeThatIsNeverAdoptedDoesNotKeepARevokedOneInTheRootsWay` and `TestAnUndoKeepsTheDraftsOfKeysThatAreNotStolen`.
