# A check passed half a batch

**Found** by an independent test of jobs, by a model. After the results were renamed without `OUT.job.zip`, 5 of 60 jobs passed as "5 of 5", and going on forgot `--confirm`.

**Cause.** A missing file was taken for a batch of an earlier release.

**Fix.** The check exits with 3 if the file is missing or is of another program. The batch refuses to go on until the flags that its lines show are given again. It does not guess `--confirm`, since a line may have one confirmation more than was asked for. Starting over deletes the old file, which had let a second try use a folder that was not empty.

**Cost.** Results whose lines have no records never had that file. They still pass, with a warning.

**Test.** `TestResultsThatHaveLostTheirListPassNoCheckAndKeepTheirConfirm`, `TestResultsThatHaveLostTheirSavedFlagsNeedThemAgain` and `TestAFolderWithOldFilesStaysRefusedAfterStartingOver`.
