# A member's `ls` and `restore` mixed two verdicts

**Found** by an independent test of clients, by a model. While the archive encrypted a folder again and dropped the old items, `restore` gave 53 of 300 files and `ls` 1,000 of 2,200. Both exited with 0.

**Cause.** The names came from the verdict at the start, and the test for a dropped item asked the latest.

**Fix.** That test asks the verdict that gave the names. A file whose item goes during a restore fails, and the next run gets it.

**Test.** `TestAListingAndARestoreGoByOneVerdictOrFail`.
