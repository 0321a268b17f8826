# Lowering `job_module_bytes` freed a cheat

**Found by** an independent test of jobs, by a model. It was left over from [judging a job by its own terms](job-terms.md).

**How it showed.** Three wrong results of 2 MiB modules were paid, once the limit had become 1 MiB. Only their three witnesses had the modules.

**Cause.** Auditors fetched modules under the limit in force.

**Fix.** They use the job's own. It costs nothing.

**Test.** `TestAModuleIsFetchedUnderItsJobsLimitAndNotTodays`.
