# A killed batch went on in a folder that another had filled

**Found** by the developer who [locked the folder](batches-share-an-out-dir.md). A batch that was killed before its first result replaced the folders that another batch had put in its `--out-dir` since.

**Cause.** A batch checked that the folder was empty only on its first run. It could not simply check again, since a kill between a job's files and its line leaves files of its own there.

**Fix.** `OUT.job.zip` says `unwritten` until the batch's first folder is in place. While it does, each run checks the folder.
Before that first folder the batch puts a claim in `--out-dir`. By that a rerun knows its own files, and any other batch finds the folder not empty.

A first fix cleared `unwritten` just before the first file, with no claim. A kill between the two left the folder empty and unguarded.
The second wrote the claim through a temporary file, and a rerun took one that a kill had left for another batch's. An independent test by a model met that in 5 of 40 kills. The claim is now created under its own name.

**Cost.** That file is written once more, and the claim once.

**Tests.** `TestABatchThatHasWrittenNoFileLeavesAFolderThatAnotherHasFilledSince`, `TestABatchThatWasKilledBetweenItsFirstFilesAndTheirLineGoesOn` and `TestABatchThatIsKilledAroundItsFirstFolderNeitherLosesItsOutDirNorSharesIt`.
