# An inspection of one stripe held up a gateway's other stripes

**Found** by an independent test of limits, by a model. With 1,000 readers and no cache, inspections cut a gateway from 737 ranges a second to 43.

**Cause.** A daemon answers 503 during a pause, and the fetcher slept through it inside the request. The reader of stripes took that for a holder that had begun to send, and was very slow.

- The request kept its place among the 160 of the whole program, and such requests together looked like a full line.
- Its read turned to K other shards, which pause too, and held the memory for them. 32 such reads take all of it, so no read of any stripe could go round a dead holder.
- The pause became the holder's latency. For a minute, short reads of its shards in other stripes then fetched K cells.

**Fix.** The fetcher reports a pause, and the request is called off. Others are asked at once, since anybody can claim a pause. Once fewer than K holders are left, all reads of that stripe learn of it.
They ask only for their own data shards, and give back their memory. Only an answer with data counts as sending.

**Cost.** If over N−K holders claim a pause for ever, a read fails 30 s later: after 150 s and not 120, in virtual time.

**Tests.** In `TestAPausedStripeDelaysOnlyItsOwnReadsAndOnlyUntilThePauseEnds`, with a quarter of the holders down, another stripe took 18 s without the fix, and the paused reads 34 s for a pause of 20. They take under 0.5 s and 21.2 s.
`TestHoldersThatClaimAPauseCostNoTimeWhileKOthersServe` fails without it too. The earlier test of a pause gave an error at once, as no fetcher does, and so missed all this.

## Waiting reads used up the processor

A profile of the gateway under that load showed a second cause. Each waiting read reviews its plan 40 times a second, and sorted its 80 holders each time, though it could ask none of them.
That took 62% of the gateway's processor time with no inspection at all. So whatever made reads wait also slowed all the others.

**Fix.** A read that waits its turn, or for its own data shards, skips that part of the review. **Test.** `TestAReadThatOnlyWaitsDoesNotRankItsHolders`.

## On real processes

1,000 readers asked a gateway with no cache for ranges of 100 kB, from eight stripes of 32 of 80 on 90 daemons, with epochs of 15 s. All shared four cores of a busy machine.
Each cell is one run of 25 s: ranges a second, the 99th percentile, and the gateway's peak memory. Every answer was compared, and none was wrong or refused.

| | no inspections | the service inspects | and 30% of the daemons are dead |
|---|---|---|---|
| `df57152e` | 231; 19 s; 1,368 MB | 160; 22 s; 1,451 MB | 83; 29 s; 2,462 MB |
| with [one queue for reads](../../decisions/one-queue-for-reads.md) | 357; 5 s; 566 MB | 93; 24 s; 567 MB | 78; 40 s; 667 MB |
| with the fix for pauses | 210; 9 s; 543 MB | 218; 12 s; 528 MB | 80; 29 s; 636 MB |
| with both fixes, on a second mesh | 524; 3 s; 584 MB | 497; 8 s; 565 MB | 85; 24 s; 702 MB |

The first column varies: in two further pairs of runs, the second row gave 267 and 368, and the third 329 and 268.
The queue had already ended the growth of memory, which the first test saw reach 3.6 GB. With 30% dead, a range whose holder is gone takes 32 times its bytes, and that sets the last column.

**What is left.** A read of the paused stripe still waits for the pause, which is the point of an inspection. `TestLimitAReadWaitsForAnInspectionsPause` shows it.
An [earlier run](../../runs/stripes-under-faults.md) saw reads of up to 36 s. The test's 34 s makes this bug a likely cause, but that run was not repeated.
