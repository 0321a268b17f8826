# A job that auditors cannot finish is not judged

**Found by** a review of the documented limits, by a model. **Narrowed, and still open.**

**What was fixed.** An auditor's three tries each had three times `job_ms`. They now have three, six and twelve times. So a cheat on a machine up to twelve times as fast is barred.
A job that never ends costs an auditor 21 times `job_ms`, in place of 9. `TestACheatIsBarredByAuditorsThatNeedFourTimesTheUsualTime` shows the gain.

**Why the rest stays.** Whatever auditors do, they run a job for some number of steps before they pay it or refuse to. Take a job that needs more.
In one world its provider has a machine that is fast enough, and signs the right digest. In the other it signs random bytes. A record says nothing of the work done, and nothing short of finishing the job tells the digests apart.
The first must be paid, and the second must not. To wait for good leaves the first unpaid.

That proof holds for today's records only. A limit on steps inside the job would end it, since running over the limit would be a result that anyone can check.
But released daemons count no steps, and must go on running jobs. A cheat would pose as one of those.

**Test.** `TestKnownBugAWrongJobThatAuditorsCannotFinishIsPaid`.
