# A wrong job that auditors could not finish was paid

> A job that auditors cannot finish is not judged.

**Found by** a review of the documented limits, by a model. **Fixed** under rules 6.

**Cause.** A re-run with no result accused nobody, and three of them freed a held job. So a cheat could sign anything for a job that never ends.

**First attempt.** An auditor's three tries got three, six and twelve times `job_ms`, in place of three each. We argued that the rest could not be fixed, since a right and a wrong digest look alike until the job is finished.
A second review rejected that: it shows only that the job cannot be judged *yet*.

**Fix.** No evidence is no pay yet. After three runs with no result an auditor claims the job unserved, and confirms such a claim. That holds the provider's pay for jobs, as a withheld input does.
Only more than `f` auditors that finish the job end the hold. They try again after 2, 4, 8 and more epochs, and when `job_ms` is raised. No format or verdict changes.

Counting steps was not built. Released daemons count none and must go on running jobs, so a cheat would pose as one. Doubling the time for good would let one job stop an auditor's other re-runs for days.

**Cost.** An honest provider that is over twelve times as fast as the auditors waits for its pay, and gets no jobs, until the archive raises `job_ms`. That can happen if the auditors interpret and it compiles.
A job that runs out of stack or memory only at the auditors stays held, until the archive drops its input and the provider no longer has it. Each held job that never ends costs every auditor 21 times `job_ms`, and 12 times for each later try.

**Tests.** `TestAWrongJobThatAuditorsCannotFinishIsNotPaid`, `TestAHeldJobThatIsTooSlowForAuditorsWaitsUntilMoreThanFFinishIt`, `TestACheatIsBarredByAuditorsThatNeedFourTimesTheUsualTime`.
