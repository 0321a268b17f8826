# A backup that took the catalog's indexes first could not be used

**Found by** an independent test of the operator's procedures, by a model. The second version has it too.

**How it showed.** A copy took `catalog/index` before two more changes, and the rest after them. An auditor that started on it said "catalog version was pruned" for good, and with another down verdicts stopped.
`archive recover`, `mirror` and `verify` failed on such copies of their folders.

**Cause.** The store took a change with no index for committed and pruned whenever the next change's file was there, and so moved its head to a version that it did not have.

**Fix.** The head moves only to a version that has its index, since the newest is never pruned. The others are imported again. It costs nothing.

**What remains.** A test of the fix, by a model, showed that the archive's commands now treat such a copy as a backup of the indexes' date, and sign over its later changes where they used to fail. Those that reached the mesh come back with `recover`.
The fix stays, since a wedged auditor was worse. `TestKnownBugACopyThatLacksTheIndexesOfItsChangesSignsOverThem` shows it.

**Test.** `TestACopyThatTookTheIndexesBeforeSeveralChangesImportsThemAgain`.
