# Records that were accepted for a later epoch go unpaid after a change of charter

**Found by** an independent test of jobs, by a model. **Fixed.**

**How it showed.** `job batch` filled the next epochs, and the archive then removed the client: 276 of 582 accepted records were never paid. Removing three auditors of seven lost 7 of 587.

**Cause.** Auditors accept records up to four epochs ahead, and a verdict fixes charters only two ahead.

**Fix.** An auditor takes a record only for one of the two epochs after its latest verdict, and the client runs no job whose record would have no such epoch.
A bound of one epoch ahead by the clock would have been simpler. It fails just when it matters: a batch that waits for room resumes as an epoch begins, before the verdict that fixes the next one.

**Cost.** A surge has two epochs of room in place of five. Jobs stop while a verdict is a whole epoch late, where they used to go on. A record that is carried late can still meet a removal.
Counting a record by the clients of its job's epoch would cover that too, but changes the rules, and was not tried.

**Tests.** `TestNoJobRunsWhoseRecordWouldBeDueUnderACharterThatIsNotFixed` and `TestOnlyAuthorizedClientsGetRecordsAndModulesIn`.
