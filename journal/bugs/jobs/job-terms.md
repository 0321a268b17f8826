# Wrong results escaped re-runs after a change of key, limit or item

**Found by** independent tests of jobs and a review of common causes, by a model.

**How it showed.** With every job to be re-run, a cheat was paid for 30 to 100 wrong results and never barred: just after its key was changed, after `job_output_bytes` was lowered, on a newly placed item, and when a claim was heard after the client's key had changed.

**Cause.** A re-run used the keys, limits and catalog of the auditor's plan. Clients use the newest version that their verdict adopts, and claims are heard up to four epochs later.

**Fix.** `jobTerms` gathers the versions that the two verdicts before the job's epoch put in force, with the latest verdict's and the plan's. Any of their keys for the provider will do, the widest limits apply, and the newest that lists the input gives its holders. The client's key is looked up from the due epoch. A record is dismissed only if all those versions were at hand; otherwise it is tried again.

**Cost.** Up to three heads and a few catalog versions are opened for each re-run, off the auditing loop. An authorized client with a provider's stolen key can frame it for up to 32 epochs after that key was replaced, by backdating a job.

**Tests.** `TestAJobIsJudgedByWhatItsClientCouldRightlyHaveUsed` in `internal/challenge/audit`.

**Rejected.** Accepting every version that a verdict lists as readable: in a quiet archive that keeps a retired key good for ever.
