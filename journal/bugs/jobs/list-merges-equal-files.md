# Files with equal bytes ran once

**Found** by an independent test of jobs, by a model. Six files from `archive files` gave "3 of 3 jobs", and a total of 6 for 9.

**Cause.** The list's reader kept only the ID of each line.

**Fix.** A line that repeats an ID and differs after it is another job, unless the list is an inventory. Giving every line its path was rejected: a batch of an earlier release would have run all jobs again under new names, and a second job would have counted both.

**Cost.** One line of each ID has no `path` in the results. Rows of `ID,size,name` with no header cannot be told from an inventory's, and still run once, with a warning.

**Test.** `TestEachListedFileGetsAJobThoughItsBytesAreAnothers`.
