# On a network folder, dropping an old verdict counted as a failed disk

**Found by** an independent test of faults reported against similar systems, by a model.

**How it showed.** On FUSE, a folder with a mapped file could not be removed, and the auditor left the mesh after each verdict.

**Cause.** `Publish` returned the error of pruning as its own. So did commits to the log, storing a job record and updating the catalog.

**Fix.** None of them fails for pruning now. The auditor warns and tries again, and one verdict that cannot be dropped holds up no other.

**Tests.** `TestAHeadThatCannotBeReadIsKeptUntilItCan` in `internal/publish`; `TestASegmentThatCannotBeDeletedOnlyWarns` in `internal/auditor/store`.
