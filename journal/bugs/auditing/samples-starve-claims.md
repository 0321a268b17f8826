# A backlog of sampled re-runs kept a caught cheat from being barred

**Found by** an independent check of a recorded load, by a model. A batch had 1,000 jobs at an honest provider with a slow line, and 500 at a cheat. Auditors published 16 claims of a wrong result, and none stood.

**Cause.** Samples and rechecks of claims waited in one line, ordered by when they were due, and a sample was due at time zero. So every sample went before every claim, and claims expired. Claims were also refused once 512 samples waited.

**Fix.** Each has its own line and its own room, and they share the time equally while both wait. Turns by count were rejected: a liar's claim on a slow input would take minutes for each sample of a second.

**Cost.** Claims can take half of an auditor's time for re-runs, where they had only what samples left.

**Tests.** `TestABacklogOfSamplesDelaysNoConviction` and `TestClaimsAndSamplesShareTheTimeForReruns`.
