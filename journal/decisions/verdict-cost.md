# A sixth less work for a bad day's verdict

*Continued in [scoring-statements](scoring-statements.md).*

**Problem.** Computing the verdict lies on the close's critical path. In the stand-in it took 0.6 s on a bad day, and with ten times the providers scoring took 0.6 to 1.3 s, against a target of 0.5.
An auditor also missed its targets for memory, for its core and for a challenge. **All of these are still missed.** This entry continues [scoring-ahead](scoring-ahead.md) and [tenfold](../runs/tenfold.md).

Everything was measured on one core of a machine with a load of 25 to 140. Runs of the same program differed by 30%, so each change's gain is read from profiles.
The harness kept the inputs of `BenchmarkDay` on disk, used the auditor's collector setting, and computed each verdict 30 to 60 times, or 3 to 5 times at tenfold. Outcomes are generated. The roots were the same before and after.

## Scoring

A bad day's verdict at full scale took 235 ms of processor time, of which 40% went on claims, votes and jobs. It now takes about 195 ms, and allocates 56 MB instead of 65.

| change | before, ms | after |
|---|---|---|
| The draft looks up claims of loss in the catalog. | 38 | 5 |
| Jobs and findings are sorted by buckets of their hashes. | 13 | 5 |
| One map with one-word keys counts the claims of each accuser in turn. | 7 | 1 to 3 |
| Unavailable copies that are proved lost are found after sorting, with no map. | 3 | 0 |
| Late providers are spared seat by seat. This matters only after many auditors were away, as all are in `BenchmarkDay`. | 12; at tenfold 146 | 8; 85 |
| Absences are counted 64 runs at a time. This is of a calm day on which 99 auditors stop in mid-epoch. | 13 | 8 |
| The docket's rows reuse one buffer; origins and passed runs take fewer steps. | | no gain seen in time |

The look-ups cost about 100 ms more during the epoch, since the draft also looks up claims that are later refuted. A new catalog version starts them over.
The draft looks up at most four batches' claims for each batch that it hears, and none for the last slot's. So a version that arrives late adds no look-ups to the close, but that verdict loses the gain.

In the stand-in, computing took 0.35 to 0.99 s in nine bad epochs before, with a median of 0.52. It took 0.23 to 0.45 s in seven after, with a median of 0.38.
The load differed between those runs. The one pair that ran side by side gave 0.35, 0.36 and 0.52 s against 0.23, 0.45 and 0.38, which shows no clear gain.

**A calm day gained nothing, and tenfold nothing that we could tell from noise.** Medians of three runs in turn:

| 400,000 providers, s | before | after |
|---|---|---|
| calm | 0.57, 0.66, 0.69 | 0.59, 0.67, 0.70 |
| bad day | 1.43, 1.71, 1.61 | 1.52, 1.36, 1.74 |

**Roofline.** No part of what is left at full scale is over an eighth: counting marks takes about 20 ms, hashing 19, votes 17, unpacking counters 15 and collecting 11.
Hashing, and 12 million tallies at 2 ns, make a floor of about 45 ms by calculation. At tenfold the floor is still 0.35 s, and the collector takes a quarter of a calm verdict.

**Scoring mostly waits on real machines.** In the last run, ten auditors spent 17.6 s of processor time on computing in five epochs, or 1.8 s each. The median auditor's two bad verdicts alone took 4.2 s.

## What lost

The patches are in `experiments/closecost`.

| attempt | result |
|---|---|
| Let the heap grow by 50 MB more while scoring, so that the collector waits. | Side by side in the stand-in, computing took 0.28 to 0.42 s against 0.35 to 0.45. The peak rose by 8 to 24 MB. |
| Pass votes by pointer, count jobs in a loop of their own, and read the counts of marks one by one. | About 2 ms each. The last gained 7 ms in one profile, which did not repeat. |
| Read a seat's choices for a bulletin in one loop, so that cache misses overlap. They were 2.9% of the profile on real machines. | A proposal took 1.4 to 1.5 ms against 1.3 to 1.8 when 99 seats dissent, and 1.4 to 2.0 against 0.6 to 1.2 when none does. |
| Let peers that ask for the same batch share one encoded packet. | Built and not timed: see below. |

**A wrong guess.** One heap profile from real machines had 198 MB of encoded batches, and we took it for the honest auditor that used 329 MB. It was a liar's.
The stand-in's liars ask for random batches, so by calculation sharing would save only 7 of the 29 MB that are queued for them.

Queuing the stored batch itself would save all 29, and was not built. A queued slice keeps its whole 2 MiB chunk of the arena, so a peer that reads slowly could keep many epochs' files on disk.

## Memory

Auditing and the draft each decoded the last verdict's docket and kept it. They now share it, which by the heap profiles from real machines saves 5.7 MB on a bad day. The draft's look-ups take 1 to 2 MB.
The stand-in's peak did not change: 183 to 212 MB against 182 to 207 on the bad day, and 272 against 276 with liars at every limit. We did not run it at tenfold.

The stand-in now prints what the peak consists of. On the bad day, objects were 180 MB of 212, with up to 24 of garbage. Gaps between them were 11, free pages 10, stacks 5 and the collector's own data 5.

Seven honest auditors on real machines peaked at 270 to 276 MB. None of them was the one with 329, so we do not know what that one held. Their largest live heaps averaged 188 MB:

| allocated by | MB |
|---|---|
| auditing: claims, votes, jobs, marks and trials | 45 |
| the session, of which 37 are batches, and some of those in files | 44 |
| the draft | 30 |
| verdicts, and rows being scored | 27 |
| peers' connections, the catalog, and bulletins | 24 |
| the rest | 18 |

So live data alone nearly fills the target of 200 MB, and no collector setting can meet it. Keeping no batches in memory would save 24 MB.
We left that, because a disk fault under a mapped batch ends the auditor, and calm days would then have that risk too.

## The core, and a challenge

We changed nothing. Beside the choices above, the profiles from real machines show only small costs that could be removed without changing what is sent.
Growing stacks is 1.3% of the profile, finding DNS zones 0.9%, parsing URLs 0.5% and copying a challenge's bytes 0.3%. Together they are half a point of a core, by calculation.
[bulletin-table-cost](../runs/bulletin-table-cost.md) and [connection-cost](../runs/connection-cost.md) have the rooflines and the earlier attempts.
