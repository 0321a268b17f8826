# Auditors panicked when a verdict listed a lost copy at a provider that their plan lacked

**Found by** an independent test of standings and losses, by a model. An auditor that was down while a provider joined and lost a copy died on its return, with
`index out of range`. After a late verdict, three of four died at once.

**Cause.** An epoch's plan is fixed when it begins. The search for repairs took its targets from the latest verdict, and the read looked the provider up in the plan's catalog.

**Fix.** `Examiner.Next` gives every read its catalog version, and ends as not asked one whose provider that version lacks. No caller needs a check of its own. Two more places chose a version for themselves:

- A recheck refuted a true claim about a copy that only a later version has. It now abstains. Testing the copy was rejected: a provider may not have fetched what is not yet in force.
- Auditing took versions by number, so it could audit a rival chain, and keep the rival after it was displaced. It now compares roots with the verdict's.

As a backstop, a panic on any auditing goroutine is logged, and `Runner.Run` builds a new machine and router from the latest verdict and the batches since. Agreement, scoring and storage still end the process.

**Cost.** A panic costs the open slots and one more. A batch that causes one does so again until its verdict. Replaying only the auditor's own batches would avoid that, but lose the admissions and failures that contests and draws need.

**Tests.** `TestLossesAtAProviderThatThePlanLacksAreNotRead`, `TestAClaimThatOnlyALaterVersionExplainsIsNotRefuted`, `TestARivalOfAnAdoptedVersionIsNotAudited`, `TestAuditingBeginsAgainAfterAPanic`,
`TestAWorkersPanicReachesTheRunnerAndResetMendsTheRouter` and `TestAPanicInAuditingIsAProblemUntilItEndsAndStopsNoVerdict`.
