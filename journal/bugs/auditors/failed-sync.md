# One failed sync stopped a mesh with a bare quorum

**Found by** an independent test of agreement and recovery, by a model.

**How it showed.** The sync that followed publishing a verdict failed. The auditor declared lost state, and restarts did not help.

**Cause.** The next session began from the verdict before, while the log had records that only the published one explains.

**Fix.** The shelf remembers the verdict that it last published until the node has moved on to it, and each session begins from that.

**Tests.** `TestOneFailedSyncAfterAVerdictDoesNotStopABareQuorum` in `internal/auditor`.
