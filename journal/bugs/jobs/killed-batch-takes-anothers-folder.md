# A killed batch went on in a folder that another had filled

**Found** by the developer who [locked the folder](batches-share-an-out-dir.md). A batch that was killed before its first result replaced the folders that another batch had put in its `--out-dir` since.

**Cause.** A batch checked that the folder was empty only on its first run. It could not simply check again, since a kill between a job's files and its line leaves files of its own there.

**Fix.** `OUT.job.zip` says `unwritten` until just before the batch's first file. While it does, each run checks the folder.

**Cost.** That file is written once more. A kill in the moment between that write and the first file leaves the folder unguarded, as before; the other batch's check then fails, and its folders are in `DIR.replaced`.

**Test.** `TestABatchThatHasWrittenNoFileLeavesAFolderThatAnotherHasFilledSince` and `TestABatchThatWasKilledBetweenItsFirstFilesAndTheirLineGoesOn`.
