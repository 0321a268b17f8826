# A backup that took the catalog's indexes first could not be used

**Found by** an independent test of the operator's procedures, by a model. The second version has it too.

**How it showed.** A copy took `catalog/index` before two more changes, and the rest after them. An auditor that started on it said "catalog version was pruned" for good, and with another down verdicts stopped.
`archive recover`, `mirror` and `verify` failed on such copies of their folders.

**Cause.** The store took a change with no index for committed and pruned whenever the next change's file was there, and so moved its head to a version that it did not have.

**Fix.** The head moves only to a version that has its index, since the newest is never pruned. The others are imported again. It costs nothing.

**What that fix broke.** A test of the fix, by a model, showed that the archive's commands now treat such a copy as a backup of the indexes' date, and sign over its later changes where they used to fail. Those that reached the mesh come back with `recover`.
The fix stays, since a wedged auditor was worse. 

**The second fix.** The cause of both is that a change's index, which can be built again, stood for the fact that the change was signed. The change file is that fact.
Before the archive signs, submits or recovers, it now imports every change file past its head (`Store.Resume`), and it refuses to sign over one that does not continue the chain.
Refusing in every such case was the other option. It would have made each crash between the two files a job for a person.
The cost: a command that crashed after writing its change now takes effect with the next command, as one that crashed a moment later always did.
Auditors and mirrors sign no changes, and fetch theirs again, so they need none of this. The tests are in `internal/archive/resume_test.go`.

**Test.** `TestACopyThatTookTheIndexesBeforeSeveralChangesImportsThemAgain`.
