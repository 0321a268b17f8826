# Pay for what was seen

## The problem

Rules 3 to 6 held the pay of an unverified or disputed row, and the provider's next verified row paid all of it or none. That is a guess about one epoch from another.
Seven known bugs came of it. A provider that was off beside a restart of the auditors got a whole epoch's pay. So did providers that all died while one liar vouched for them. A sound leaver lost held pay, because no verified row followed.
Each fix had added an excuse or a rule for leavers, and left the next case.

## What was chosen

[The manual](../../docs/concepts/scoring.md#pay) has the rule. Pay for storage is final in its verdict. A verified pass earns by its score, as before, and an undisputed failure nothing. Any other row earns a trimmed mean of what the auditors saw.

## Designs that lost

A model reviewed the first design on paper and in a small simulation. Each objection is now a test in `internal/score/seen_test.go`, unless another place is named.

| design | what broke it |
|---|---|
| Pay every row by the trimmed mean. | Dropping 3% of reads, and shutting out 99 auditors, both paid 100%. The score pays 97% and 95%. |
| A slot is seen if a quorum had no break. | 99 liars and one absent auditor could void the hours in which their friends sleep. |
| Weigh whole epochs by their seen slots. | An unseen epoch's jobs were never paid. |
| Split the budget among those that earned something. | A provider that a firewall lets through got the whole budget. |
| Count later failures towards standing. | Slander rose from 8.8% to 49% (calculated), which fails everyone. |
| Delete the excuse for late returns. | Six tests of promise 6 failed. Standing still needs it, though pay does not. |

## What building it changed

The reviewed design was wrong in six more places. The existing tests found each, and none had its limit changed for it.

| first built | what showed | now |
|---|---|---|
| Only reads of seen slots count towards the mean. | A provider that was off for the slot in which the auditors restarted got 100%, since that slot is a break. It was one of the bugs to fix. | Every counted read does. It gets 88%. |
| Cut-off auditors are left out for the whole epoch. | In the attack table, where most providers drop 10.5% and liars cover, every honest auditor counts as cut off. The liars then decided, and those providers got 100%. A power cut with late providers also cuts off every auditor, which left nobody to pay the sound ones. | Only a slot is left out, if most of that auditor's reads failed there and most of those of over `f` others passed. |
| Standing is exactly that of rules 6. | A provider that drops 2% under 99 slanderers got 24% as one and 99% under 20 names. The table allows a gain of 50 points. Rules 6 had seemed to pass because the table counts no held pay. The liars were cut off, which disputed the pieces, but nearly every honest auditor accuses the whole. | The auditors that were not cut off must bear a failure out by themselves. |
| More than `f` reporters are enough. | The audit simulation paid a provider on one honest report of four auditors. | The mean takes over half of the auditors. Fewer at first earned nothing, which was [wrong too](../bugs/scoring/silent-liars-cancel-pay.md). |
| Every failed run goes on. | Under the tightest cap on reads, 16 of 855 lost copies were marked two verdicts late, against none. The extra challenges met more losses and left fewer reads to mark them. Stopping only while the examiner was busy left 2 of 849. | A run that met bad data stops: 0 of 831. |
| Unseen slots are spread by the storage share as paid. | A provider whose held jobs proved right ended up to 77 thousandths of an epoch short of its twin, since the deduction had lowered its weight. | The verdict states the deduction, and the spread ignores it. |

On real processes, `blip-then-split.yaml` then broke `pay-needs-evidence`: a verdict with no seen slot stated what providers had served, though it paid no storage. It now states nothing, which also spares such an epoch the second reading.

`losses.yaml` broke `load-is-bounded`, with 91 reads in a slot for a plan of 24. The first guess was the patrol's read that a run which goes on left to the search for lost copies. Without that it broke again, with 89.
A log of each read then showed 66 rechecks, 6 challenges and 18 patrol reads, of runs that had met bad data. Rules 6 allow that fourth read too, but the scenario had never filled the other three. Under rules 7 the patrol's read is one of the three.
That left 3 of 178 copies of a large loss marked late. Giving up the patrol's reads sooner made it 6 or 7. Giving up all of them, and not all but one, while marking is behind made it none. Such a provider's outage is then noticed only by the runs that have not ended.

## Costs

- The archive pays less than its budget while providers fail, since their slices are unallocated. The price of a byte no longer depends on how many others are asleep.
- A provider that returns late from a split loses the slots that it missed. Rules 6 paid them.
- A period's parts need not add up to the period, and a range with no seen slot pays no storage. `rewards` warns of that.
- Later results take 4.2 kB of the 22.5 kB that a batch has for results, with 22% of 40,000 runs silent, and 8.6 kB with a third silent and a third bad. They go before job records.
- A silent provider still gets one read for each run in each slot. Before, that was the patrol's read. It now counts among the run's three, so the search for lost copies has two there, and not three.
- An epoch with an unverified or disputed row reads its batches a second time, and a third if an auditor was cut off. That falls in the close, and no draft prepares it.
  With 300 auditors, 56,000 runs and 22% of them failing in every slot, the second reading took 1.0 to 1.2 s of processor time on a machine with a load of over 150, where the first took 0.3 to 0.4 s.
  The means of all 40,000 providers, as in a thin epoch, took 1.2 to 1.4 s more. A draft could count the answers as batches arrive; that was not built.
- With 201 reports, three honest ones decide the pay of a liars' friend that is not verified: `TestLimitFewHonestReportsDecideThePayOfALiarsFriend`.

## The attack table

`meshlab attacks --seed 1` ran once with 60 liars and once with 99. Every target on standing, trust and pay was met, apart from the two stated limits on splitting (23.6 and 90 points). Two targets on lost copies were missed, each by one case:

| target: none | 60 liars | 99 liars | the same simulation under rules 6 |
|---|---|---|---|
| lost copies hit, and still not failed a verdict later | 1 of 1,398 | 1 of 1,369 | with 60 liars, 0, 1, 1 and 0 of about 1,400, for seeds 1 to 4 |
| intact copies marked at providers that drop reads | 0 of 14,942 claims | 1 of 20,972 | with 99 liars, 0 of 21,622 and 0 of 21,348, for seeds 1 and 2 |

The first also showed with later challenges switched off. The second is within the rate of one in 10,000 that the manual states. Seed 2 gave none, and nor did either seed with later challenges off, which is too few cases to tell whether they matter. Neither was traced.
