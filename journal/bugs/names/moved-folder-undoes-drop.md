# A folder of the second version that was copied at the upgrade had a dropped file uploaded again

**Found by** an independent test of the upgrade and the operator's procedures, by a model.

**How it showed.** After `tar`, `drop` refused, and `place` listed and uploaded a file that had been dropped.

**Cause.** That version's notes recognize the manifest by its time, to the nanosecond. Without them the stored names were merged again, and `place` took the name that came back for an import that had never been signed. `drop` skipped the merge that it then demanded.

**Fix.** Whole seconds are enough. An edit always merges. A name from before version 3 whose item the catalog has dropped is marked dropped by `place`, and not listed.

**Cost.** None. After `cp -r`, a name that was dropped while its bytes kept another name still comes back.

**Tests.** `TestADropByTheSecondReleaseSurvivesACopyOfTheFolder`.
