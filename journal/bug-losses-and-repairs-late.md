# Marking nearly stops when many copies are gone, and repairs are late

**Found by** an independent test of the journal's admissions, and a review of eased tests, each by a model.

**How it showed.** A stock server lost 600 of 1,500 copies. Eleven verdicts marked 16. Of 300 copies that were put back, over 200 were still lost after six verdicts.

**Cause.** A recheck's controls were drawn at random, so where 40% of copies were gone the provider looked like one that drops 40% of requests.
Each vote then took many reads, all rechecks shared the provider's room, and claims expired before they had their votes.

**An attempt, not kept.** Once a control is refused, the next copy that is served becomes the *witness*, and is the control beside bad data. Chance fails it as often as any other copy,
and loss does not. Eight passes of it in a row show that the other failures are losses. One failure of it counts as chance. Beside a silence controls stay random, since a busy disk
would serve the witness from its cache.

| marked after | today | in the attempt |
|---|---|---|
| four verdicts, 7 auditors, 39% gone, in virtual time | 21 | 198 |
| the same with 70% gone | 0 | 208 |
| five verdicts, 4 auditors, 40% gone, on real processes | 11 | 154 |

With it, `TestRandomDropsLoseNoCopyOnASmallRoster` passed under rules 3, and under rules 4 marked 1 intact copy in 1,700 false claims, or in 3,294 in two variants.
We did not find out whether it raised those odds or only changed the draws.

**Test.** `TestKnownBugMarkingNearlyStopsWhenManyCopiesAreGone`, which is expected to fail.

**What it would leave.**

- Marking then runs at the cap on claims, which is one more than a provider's runs for each auditor and epoch: 32 above. So 35 of 189 copies that were hit were still late.
  The cap is part of the rules, and it bounds restorations too.
- Repairs are no faster. With 31 auditors and one run each, a third of them lying, a provider has room for 840 reads beside challenges in two epochs. 27 repairs need 702, and 27 new losses as many.
  The auditor's budget is not what binds, so raising it cannot help. `TestKnownBugLossesAndRepairsAreLateUnderTheTightestCap` has the first release's mesh and targets:
  about 630 of 1,740 repairs are late, and a sixth of the losses that were hit. A daemon's signed withdrawal of an admission would spare the votes, and needs new rules.
- A provider that is silent on many copies, and does not refuse them, is marked as slowly as before.
