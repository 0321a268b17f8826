# A remembered `--out-dir` did not reach a module

**Found** by an independent test of jobs, by a model. A batch that was killed before its first line went on with no `/out`, and passed with no files.

**Cause.** The job was built before the saved flags were read.

**Fix.** The batch gives the job its quota once it knows the folder.

**Test.** `TestARememberedOutDirGivesAModuleItsFolders`.
