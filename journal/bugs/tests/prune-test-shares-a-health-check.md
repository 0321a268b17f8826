# The test of pruning could share a health check that began too early

**Problem.** `TestNoOrderOfPrunesUploadsAndCrashesDeletesTheLastCopy` found no copy left in 2 of 9 runs under Wine.

**Cause.** The test raced, and the daemon had deleted nothing. After a crash the test asks for a health check, which puts back a copy that was set aside.
Callers share a check that is under way, and that one may have begun before the crash. The next check then puts the copy back. Until then it is unavailable, and not lost.

**Fix.** The test first waits for any check under way. Waiting for the prune lock, the first fix, covers only a second daemon on the same folder.
With the daemon's own checks 1 ms apart on Linux, one of two runs failed with the first fix alone, and neither with both.
