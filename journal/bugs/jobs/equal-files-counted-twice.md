# A file with equal bytes was counted twice

**Found** by an independent test of the recent fixes to jobs, by a model. A finished batch went on with its lines in reverse order, and then had 4 results for 3 files. No release has this.

**Cause.** [The fix for equal files](list-merges-equal-files.md) gave no path to an ID's first line, so a job's name depended on the order.

**Fix.** The job with no path stands for the file that sorts first. The least of all the files that a batch has ever listed never gets a path, so no series of lists gives more jobs than files. Displacing surplus results was rejected, since it runs jobs again and contradicts the rule that unlisted results stay.

**Cost.** None. If a listed file is corrected, its old result stays, with a warning, as it does for any line that has only an ID.

**Test.** `TestListsInAnyOrderNeverGiveMoreJobsThanFiles`.
