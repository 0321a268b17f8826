# Where a slow close spends its time

## Problem

With [300 auditors on real machines](bulletins-on-real-machines.md), clients waited 6.4 s when 99 auditors lost power, and 7.7 and 8.8 s on a bad day. The target is 3 s, and the simulation gave 1.4 s.

## The trace

These come from run 5's logs, in seconds after cutoff. They include the liars' own logs.

| epoch | scoring began: median, 90%, 97% | scoring took | decided | final | last client of nine crowds | of the tenth |
|---|---|---|---|---|---|---|
| 3, with 99 cut off | 1.4, 1.4, 1.5 | 0.5, 0.7, 1.2 | 3.5 | 4.3 | 4.8 | 6.6 |
| 4, bad | 1.3, 2.2, 3.6 | 2.0, 3.2, 4.9 | 3.8 | 6.3 | 7.0 | 7.9 |
| 5, bad | 2.9, 4.0, 6.0 | 2.2, 3.7, 5.3 | 4.0 | 7.1 | 7.9 | 9.1 |

- **The clients' tail was one process of the laboratory.** It was the only crowd that was profiled, and its threads waited 20 to 31 s for a core in each 10 s.
- **After the power cut, the mesh waited for one machine.** We had guessed at a timeout. Exactly a quorum was alive, and the four auditors of one machine began to score only at about 3.1 s.
  The decision followed 0.4 s later, and the certificate one trip after their scoring. The logs do not show why that machine lagged.
- **Auditors did not have a core each.** Around a bad close, the median one ran for 3 to 4 s in 10, and waited as long for a core. On six machines they waited 6 to 8 s. The certificate needs about five in six of those who sign.
- **Slow auditors held their signatures back for 0.4 to 1.1 s** in epoch 4. The step that signed also searched for 20 bad signatures, and nothing was sent until it ended.
- **Round 0 probably failed on the bad day.** The logs had no offers or rounds; they now have `offered` and `new_round`. A tenth of the last batches were signed later than 0.3 s before cutoff.
  Each late seal then adds a batch, so an offer depends on the moment at which it is made.

## The simulation

`BenchmarkClose` gave each auditor a whole core, and had all sign their batches together. With `-starved`, 85% get a third of a core. The rest get a fifth or an eighth, and sign their last batch around the cutoff.
Round 0 then failed with each of four lotteries, and scoring began at 1.9 to 2.5 s, much as in epoch 5.

    go test ./internal/agree/replica -run xxx -v -bench 'Close$/^bad-day$' -benchtime 1x -auditors 150 -starved -lottery a

We used 150 auditors. With 300 and the old code, a run took ten minutes and failed, since one auditor still had no verdict after a minute.

## Options for round 0

| option | |
|---|---|
| Leave out seals that come late, or that name a rare batch | Not built. Auditors would disagree about the seals near any threshold. |
| Fetch the best proposer's offer sooner | Not built. Its line would carry 15 MB, which takes 1.2 s at 100 Mbit/s. |
| **Proposers send the seats of their seals, and peers build the value** | Chosen. It takes about 110 bytes, and changes no rule of locking and no signed format. |

## Changes

Virtual time, with 150 starved auditors and one run for each lottery. Each row adds to the one before. The figure is when the median honest auditor had the verdict, and * marks a failed round 0.

| | a | b | c | d |
|---|---|---|---|---|
| before | 3.83* | 3.39* | 3.74* | 3.72* |
| prevote the best proposer's value | 2.69 | 2.70 | | |
| offer without waiting for seals that would add a batch | 2.34 | 3.66* | | |
| score again when another value becomes likely, and skip a guess that forks spoil | | 2.57 | | |
| never prevote before 0.25 s; a late proposer repeats the best proposal | 2.36 | 2.55 | 2.38 | 2.56 |
| search for bad signatures after sending ours, one check at a time | 2.63* | 2.40 | 2.35 | 2.40 |

The first change gains 0.7 to 1.1 s, and the second about 0.35 s. Runs of one lottery differ, since real processor time is charged, so the gains of the last three are within the noise.
The last rests on the trace, and on a test of the order of the two steps.

At first an auditor prevoted at once if four proposals agreed with its offer. We think that this split round 0 in the third row, but could not repeat it. Such an auditor now only begins to score.
Round 0 can still fail, as it did in the last row. One way is a best proposer that shows its proposal to half of the mesh.

| other runs, one each: the last honest auditor's verdict | before | after |
|---|---|---|
| 150 starved, `bad-day`, lottery b | 9.06 | 6.64 |
| 150 starved, `bad-day+abstain`, without the last change | 9.93 | 7.50 |
| 300 with `-uneven`, `bad-day` | 1.67 | 1.46 |
| 49 with `-uneven`: `bad-day`, `open-forks` and `fork+withhold+flood`, with and without `abstain` | 1.29 to 1.39 | 0.94 to 1.13 |
| the same: `forks`, `sprung`, `private`, `bloated+forks`, `hoarded` and `forks-of-all` | | **0.1 s slower** |
| the same: `thawed+open-forks`, two runs each | 4.66, 4.72 | 5.41, 3.86 |
| the same with `abstain` | 3.62 | **3.89** |

The other twelve scenarios changed by under 0.02 s. The 0.25 s before the prevote is a cost whenever seals are diverse and offers would have agreed, as after the power cut.

## The roofline, and what is left

A bad close takes a seal, an echo, a proposal, scoring beside two votes, and a signature: four trips and 0.3 s of scoring, or about 0.8 s with a core each. With a third of a core it is about 1.4 s.
When liars abstain or a third has crashed, every honest auditor is needed, so the slowest machine sets the wait. No change here helps that, apart from the processor time that a second round took.
