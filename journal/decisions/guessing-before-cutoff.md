# Scoring a bad day before its cutoff

## Problem

On a bad day auditors scored only after their offers, on the core that the protocol needs. In [earlier runs](../runs/where-the-time-goes.md) that took 1.4 to 1.8 s, and [with everything on](../runs/everything-on.md), on busier machines, 10 s.
A calm day hides all of it, since a guess is scored in the grace period. That one guess was missing or wrong whenever anything happened:

| on that day | why |
|---|---|
| liars forked | No guess was made, since the agreed set would name forked versions that ours lacked. |
| a third lost power | The guess waited for their last batches. |
| batches came late, or a change did | There was no second guess. |
| liars showed a last batch to a few | Drafts go out before the last batches, and with hourly epochs the next report is minutes away. So only the seals showed it. |

The limit is no scoring after cutoff, unless a batch or change comes in the last moment. Liars can always arrange that, and one scoring is then on the critical path.

## Changes

| change | what it gains alone |
|---|---|
| Guess again when the holdings or the change differ, after 0.3 s of quiet, and first at the latest 4 s before cutoff. | No scoring after cutoff with late batches, a late change or a power cut. Each of these cases of `TestTheAgreedSetIsScoredBeforeTheSeal` had one before. |
| Put the forked versions that drafts name into the guess. | The same with forks, and the files of 45 MB are not written again. |
| Report holdings 3 s before cutoff. | The same with hoarded batches (`TestALastBatchThatOneAuditorWasShownIsScoredBeforeCutoff`). It costs one small message to each peer. |
| Sets that differ only in forked versions share one scoring. | No rule reads those versions, so only the header differs. A failed round or a rare version then costs a write, and no scoring. |
| Guess from the first quorum of seals. | Scoring begins at 0.3 s in place of 0.9 when the last-moment batches are in those seals. That was a minority of auditors in `Close/worst-day`. |
| Write no input set for a guess that gives way, and keep the table that was scored with the other change. | Writing input sets took 7% of the processor time at full size. We did not time this change alone. |
| Ask several peers at once for the last 16 missing batches. | One slow peer no longer holds up an offer. Not timed alone. |
| Build the second and third best proposals at once when round 0 is in trouble. | See below. |

## Why round 0 fails

Offers differ whenever a quorum of seals can leave out a rare batch or version, and auditors then prevote the best proposer's. In virtual time, the failures that we saw had two causes:

- **The best proposer showed its proposal to half.** Both halves have more than `f` votes, so neither can follow the other. A liar wins one lottery in three.
- **Every honest vote was needed, and two to five slow auditors prevoted another value.** We did not change that.

The first cause was also the one at [full size](../runs/everything-on.md), where the honest auditors' prevotes split 181 to 20 in one epoch and 116 to 83 in the next. Those liars' lines reached only some auditors.
Round 0 now heeds only proposers whose seal well over half of the auditors have echoed, and a later winner repeats the best proposal. In `TestALiarThatOnlyHalfCanHearDoesNotDivideRoundZero`, 5 of 60 lotteries needed a second round before, and none does now.
The next run at full size decided every epoch in round 0. A liar that shows its seal to all and its proposal to half can still fail that round.

So we also made round 1 quicker. It waited 0.5 s before it took up the second best value, which spares the proposers' lines. A value that can be built from an outline needs no line.
With 19 auditors of which six show their votes to half, round 0 failed in 14 of 60 lotteries. Those verdicts took 2.3 to 3.1 s before, with a median of 2.8, and take 1.7 to 2.7 s now, with a median of 1.8.

## Options that were not built

| option | why not |
|---|---|
| Seal without waiting until peers' clocks have surely passed cutoff. | It would gain 0.1 s, and weaken the promise that one wrong clock ends no epoch early. |
| Prevote at once if every batch of the offer is in many seals. | It would gain about 0.35 s on these attacks. But liars could put a batch at the threshold, and fail round 0 every time in place of one time in three. |
| Leave forked versions that few seals name out of the set. | A version with a receipt may be in only one seal of a quorum. |
| Refuse old batches in the last second. | One batch of the last slot forces a scoring just as well. |
| Sign a root that most others have signed, without having computed it. | It would cut the tail when every honest signature is needed. Fewer than `f`+1 honest auditors might then have computed and stored the table. |

## Wrong guesses

- **That a finished table was enough to share.** The first version reused only a table that was on disk, and stopped a scoring in progress. With slow cores and late last batches the guess was always in progress, and signatures came at 1.7 s.
- **That the extra report was harmless.** A mesh that could not read its usual reports then missed its deadline in `TestAMeshThatReadsSlowlyGoesOnFinalizingAndCatchesUp`. The report is now left out where the usual ones are as frequent.
- **That hashing listings and counting peers' claims were worth much.** Keeping the held IDs in one array, and reading less of the claims, took a close of 150 auditors from 0.86 to 0.83 s of processor time, in one run each.
