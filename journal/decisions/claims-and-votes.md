# Claims are spelled out, and votes on them are bits

> Claims about copies and jobs are spelled out, and votes on them are bits. *Who rechecks, and how many votes decide, is superseded by [recheck-budget](recheck-budget.md).*

## Problem

A lost copy needs more than `f` confirmations. With 30,000 lost at once that is six million votes, beside 31,680 false claims
an epoch from 99 liars, within 25 MB for everything. No liar may get an intact copy failed.

## How a vote names its claim

Sizes are calculated, for 30,000 losses and 201 voters, except the last, which is measured.

| name | size | what goes wrong |
|---|---|---|
| provider, item and range | 240 MB | too large |
| a position in the catalog or in the accuser's results | 15 MB | voters may be on different catalog versions |
| a bit for each open claim of the last verdict | 0.8 MB | nothing is confirmed in the epoch that finds it |
| a bit for each claim of a batch, named by author and slot | about 3 MB | unsafe, see below |
| the same, with a 10-byte tag on confirmations | 14.3 MB for all batches, with the flood | chosen |

Author and slot looked like enough, since signing two versions is punished. It is not. A liar shows one honest auditor a true
claim, and gets a version with a false one into the input set. If that auditor's seal is left out, no fork is proved, and its
vote and the 99 liars' fail an intact copy. One hash over all of a batch's votes would let a single forker void them all. So
each group of confirmations has its own tag, salted with the voter's secret seed, which rules out prepared collisions.

The price is paid for each batch with a true claim, not each claim. `go test -run '^$' -bench Settle -cpu 1 ./internal/score/docket`,
on a shared AMD EPYC machine, with 21,000 jobs:

| losses in the epoch, spread over all batches | evidence | settling | with no signature checked ahead |
|---|---|---|---|
| 0 | 4.7 MB | 0.04 s | 0.52 s |
| 2,700 | 15.4 MB | 0.24 s | 0.74 s |
| 29,700 | 17.2 MB | 0.35 s | 0.85 s |

So each of the first 2,700 losses costs 4 KB, and such an epoch goes past a 0.3 s verdict. Honest auditors now hold claims back to
fill fewer batches: see [claim-budget.md](claim-budget.md).

## Other choices

- **Fewer must refute than confirm.** With 99 liars confirming, one unlucky honest recheck would otherwise be enough. Only
  liars refute a true claim, so this costs it nothing.
- **Votes are not carried over.** Auditors repeat them, so the verdict holds no voters and a new roster needs no care.
- **A repair is a claim.** Everyone reading every lost copy each epoch would be 30,000 reads each. Instead the mesh tries each
  about ten times, and only one that answers is put to all.

## Results

`attacks.Cases` runs the product's auditing and scoring for 300 auditors, with no network and no bytes in items. The liars fill
every batch with false claims, confirm each other and refute everyone else. `meshlab attacks --case-epochs 50 --flood 0` runs
the same on a fresh seed; each column took over 30 minutes of processor time. The second predates the last fix below.

| 50 epochs | 60 liars | 99 liars |
|---|---|---|
| intact copies, perfect providers or right results failed | 0 | 0 |
| providers that shut out `f+1` auditors, yet passed | 0 of 800 | 0 of 800 |
| losses hit, and not failed in time | 0 of 8,859 | 0 of 8,727 |
| repaired copies still failed after two epochs | 0 of 7,680 | 0 of 7,680 |
| 30,000 lost at once: confirmed in the first verdict, and by the second | 29,869; 30,000 | 29,660; 29,996 |
| of those hit in the first epoch, still passing after the second | 0 | 0 |
| whole copies confirmed within 8 epochs, at 2,000 placements a run | 99.55% | 99.20% |
| copies without their last tenth, the same | 69% | 64% |
| wrong jobs until a new cheat, and an established one, is caught (median) | 2; 7 | 3; 8 |
| idle liars missed; honest auditors called idle | 0; 0 | 0; 0 |

**The 99% is on the line at 2,000 placements a run.** Two shorter runs with 99 liars gave 98.92% and 99.00%. At 1,800, the
seed of the first gave 99.54%, for about 3% more challenges at full scale by calculation. Items here are 4 KiB to 1 MiB, even on
a log scale. One far below its provider's mean is found only by the draws among items: about 97% in 8 epochs, by calculation.

## What the simulation found

- 38 intact copies were listed as lost. Their provider gave bad data to 100 honest auditors only, and those ran ahead of the
  refuters. Against a provider that shuts out more than `f`, a loss now takes a quorum.
- One repaired copy in 1,920 stayed failed for two epochs, at five tries an epoch. Now there are ten.
- Re-running a newcomer's jobs at three times the rate should catch 59% within three jobs. It caught 45% in a mesh of 31,
  probably because records arrive late when a liar drops them and each auditor claims one job a slot. Now it is four times.
- One loss in 8,859 was hit and never claimed. Its auditor had drawn three lost control items in a row, and took the provider
  for unreachable for the rest of the epoch. Now it takes four, and any pass ends that.
- Two losses in 1,107 were hit and never claimed, in a mesh of 31, once auditors distrusted silences just before the last word
  from a quorum. The slot was discarded, and the hit with it. Such silences are now followed up all the same. The simulation
  hears no quorum after a slot's end, so it meets this more often than a real auditor, which waits for one.
- For the same reason 2 of 800 providers that shut out exactly `f+1` auditors passed. A discarded slot erased the shut-outs
  found in it, and the runs had ended, so nobody asked again. They are now checked again in the next slot.
