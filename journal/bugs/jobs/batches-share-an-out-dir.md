# Two batches replaced each other's folders

**Found** by an independent test of jobs, by a model. Both had the same new `--out-dir`, and both exited with 0.

**Cause.** Only the file of results was locked.

**Fix.** The folder is locked too.

**Cost.** The folder is made at the start, also if no job leaves files. The lock does not cover [a batch that was killed](killed-batch-takes-anothers-folder.md).

**Test.** `TestTwoBatchesCannotWriteToOneFolder`.
