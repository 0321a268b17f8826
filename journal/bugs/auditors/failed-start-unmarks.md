# A start that failed halfway removed the sign of a restore

**Found by** an independent test of agreement and restores, by a model.

**How it showed.** Three auditors of four were restored without `records` and `stamp`, and two of their disks were full for a second. Final epochs were signed again, with no word.

**Cause.** Such a folder is marked because it has verdicts and no log. The first start made a log, and failed before it saved a stamp. The next took the folder for that of an earlier release.

**Fix.** Before it opens the log, such a start leaves the empty file that says that the folder has had a stamp.

**Cost.** None.

**Test.** `TestAStartThatFailsOnceItHasMadeALogLeavesTheFolderMarked`.
