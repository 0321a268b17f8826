# A batch kept two results for one path, and a check believed any path

**Found by** an independent test that swapped two paths in a batch's lines, and then by reading the code. Both were by a model.

**How it showed.** `job check --print` gave each of two paths the other's result, and exited with 0. The same gap needed no edit: after a published file was corrected, the batch ran the new input and kept the old result too.
Both lines were printed, and both folders stayed in `--out-dir`, so a second job counted that file twice.

**Cause.** Nobody signs a path, and the batch saved only the length of its list.

**Fix.** `OUT.job.zip` has the name of each job in the latest list. A job whose path has another input there does not stand, and the next run sets its files aside. A listed job with no line is found by its name.

**Cost.** About 100 bytes for each job, and the zip file is written again when the list changes.

**Tests.** `TestACheckSeesPathsThatWereSwappedBetweenLines`, `TestAPathThatNamesANewInputHasOnlyTheNewResult` and `TestASecondJobReadsNoFilesOfAnInputThatWasCorrected`.

**Rejected.** Dropping every result that the latest list lacks. People run a short list to try a few jobs again, or several lists into one file, and would lose the rest. Both commands warn of such results.
