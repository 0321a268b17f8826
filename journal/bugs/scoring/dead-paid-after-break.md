# A provider that died just after a break was paid in full

**Found by** two independent tests, of pay and of the record of requests, by models. An earlier check of the tests found the form with repeated breaks.

**How it showed.** After a rolling restart of the auditors, or a split of 4% of an epoch, a provider was off for 70 to 90% of it. It was only disputed, and got a sound provider's pay.
With a break in every epoch, a dead provider stayed disputed for good. This also explains the two paid providers in [the last records](../../runs/last-records.md).

**Cause.** Silence just after a break is taken for [a late return](late-return.md). A run ended at its first failure, so nothing later could show that the provider never returned.

**Fix,** in rules 6. Such a run goes on, and its auditor reports a second failure once a late return cannot explain it. [Scoring](../../../docs/concepts/scoring.md#standing) says when. Batches could already hold a second failure, so no format changes.

| option | why not |
|---|---|
| Spare only after a break that most auditors had together. | Both finds had such a break: four restarts fit in one slot. And a dead provider is spared only if all but `f` of its accusers were away when it fell silent, so the condition already holds. |
| Spare only if the run later reports a pass. | A restart or a second break would then fail a sound provider. With a second failure, such trouble only delays the proof. |
| Never spare a provider that the last verdict disputed. | A return that is late by half a slot would fail whenever it crosses the end of an epoch. |

The first fix still paid a provider that went off before a rolling restart and was back for the last slot. An independent test of it, by a model, found that.
A restart cuts no provider off, so it now explains no late return (`TestRestartsAloneExplainNoLateReturn`). An outage that ends within a slot of the restart meets no second read, and is still paid (`TestKnownBugAnOutageThatEndsJustAfterARestartIsPaid`).
We keep that: the same slot is what a provider has to boot after a power cut that it shared with the auditors. One that takes longer fails, as promise 4 says, since it has missed counted reads.
That fix had a regression, which a reading by a model suspected and a simulation showed: three providers of five that came back after the auditors failed undisputed, against promise 6.
A start now explains a late return if most providers are silent after it (`TestPromise6APowerCutFailsNobodyIfMostProvidersComeBackAfterTheAuditors`).

An independent test of the record of requests, by a model, then found three more faults. The auditor had one flag and one count for all providers and all breaks, and only in memory.

| how it showed | fix | test |
|---|---|---|
| A rolling restart after a split failed a sound provider that came back late. | Runs that an auditor finds awaited in its own batches were cut off, or its next batch would have ended them. | `TestARestartDoesNotMakeAuditorsForgetASplit` |
| A second split, in the last slots, paid a provider that was dead for the whole epoch. | Each provider has its own count, which a break restarts only if it was back. One that has served nothing is reported in either of the last two slots. | `TestASecondSplitGivesADeadProviderNoMoreTime` |
| Pausing three auditors for 3% of an epoch paid a provider that was dead for 89%. | Only lost peers, a lost resolver or silence from most providers explain a late return. | `TestStallsAloneExplainNoLateReturn` |

We first had the last batch report an earlier failure that it had kept back. The simulation's checker refused that, rightly: a batch must report only its own slot's reads.
On real processes with slots of 3 s, a split in the last slot also voided most reads of the one before, and the dead were still paid in 3 runs of 4. Scoring had asked for half of the runs to fail again, and one is now enough.
A split of both last slots still hides the proof (`TestKnownBugASplitOfTheLastTwoSlotsKeepsADeadProviderDisputed`). Its reports are those of a provider that returned in time, during that split.

The same tester found that a provider could fail by returning *sooner*, between a make-up read and the planned one. Extra reads now do not count until the auditor is back (`TestAReturnBetweenAMakeUpAndItsPlannedChallengeIsLateToo`).

Nothing new is stored. So two rounds of restarts within a slot pass for a split, and a split is forgotten if the auditors restart before they have signed any slot of it.

The history checker shared the product's rule, and so saw nothing. Its rule `dead-are-not-paid` goes by what providers served, and knows nothing of breaks. It does not bound a provider that only drops some reads.

**Cost.** A sound provider that stays cut off into the last two slots of an epoch loses that epoch's pay, if the break ended three slots before. The reads replace the patrol's, so the load is the same. [What is left](../../limits/splits-and-the-dead.md) cannot be told from a late return.

**Tests.** `TestAProviderThatDiesAfterABreakIsNotPaid`, `TestRepeatedBreaksDoNotKeepADeadProviderDisputed`, `TestOnlyAProviderThatHasNotAnsweredSinceTheBreakCanBeLate`, `FuzzStandingMatchesBruteForce`.

**Later.** [Rules 7](../../decisions/pay-for-what-was-seen.md) pay a disputed row only for what it served, which ends the three cases that were left here: `TestAnOutageBesideTheAuditorsTroubleIsNotPaid`.
