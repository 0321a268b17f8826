# Two batches replaced each other's folders

**Found** by an independent test of jobs, by a model. Both had the same new `--out-dir`, and both exited with 0.

**Cause.** Only the file of results was locked.

**Fix.** The folder is locked too.

**Cost.** The folder is made at the start, also if no job leaves files. A batch that was killed before its first result can still go on in a folder that another has filled since; the other's check then fails.

**Test.** `TestTwoBatchesCannotWriteToOneFolder`.
