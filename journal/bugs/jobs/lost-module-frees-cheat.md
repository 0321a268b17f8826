# A held cheat was paid once no auditor had the module

**Found by** an independent test of the daemon, by a model. **Fixed.**

**How it showed.** Four epochs after every auditor lost a module, 24 wrong results were paid, though their input was never served.

**Cause.** A fetch began with the module, and a missing module counted as a run with no result. Auditors also evicted the modules of held jobs like any others.

**Fix.** A held input is fetched whether or not the module is at hand, and only a run can count as one with no result.
Once in an epoch every auditor fetches the modules of held jobs, and it evicts those last. So they reach a new auditor too.

**What is left.** If every auditor loses a module all the same, and the provider serves the input, the job is paid unjudged. Nobody can then tell a right result from a wrong one, and the loss is not the provider's doing.
A record has only the module's hash, and a daemon keeps modules only in memory, so a cheat and an honest provider give the same inputs for good. Waiting, as for [a slow job](../../limits/job-too-slow-to-judge.md), has no end here:
a client that is killed before it has sent its module would stop an honest provider's jobs for ever. Rules 7 end this, since [the provider keeps the module](../../decisions/providers-repeat-records.md#modules); see `TestAHeldJobWhoseModuleIsLostIsNotPaid`.

**Tests.** `TestAHeldCheatStaysUnpaidOnceNoAuditorHasTheModule`, `TestAnAuditorFetchesTheModulesOfHeldJobs` and `TestANeededModuleOutlastsNewerOnes`.
