# Reading stripes

**Problem.** A coded item has no holder. Its bytes are dealt over 80 homes with uplinks of 2 to 20 Mbit/s, of which 18% are away, and the verdict may not know which. The aim was 160 MB in 6 s, and 15 s at the 99th percentile, fetching at most 1.3 times that.

The limit is the sum of the uplinks, about 515 Mbit/s, and the reader's own 500. That is about 2.7 s, before round trips.

## The schedule

Each idle holder gets the first rows of a 64 MiB window that lack K cells, as many as it should send in half a second. An idle holder also races for a row if it should beat the K-th expected cell by a wide margin.

The figures are from `TestALargeItemComesQuicklyFromHomeUplinks`, in virtual time, with 15 seeds. Each row changes one thing in the first version.

| | median | worst | bytes |
|---|---|---|---|
| the first version | 4.31 s | 5.06 s | 1.03 |
| a window of 96 MiB | 3.84 | 4.29 | 1.03 |
| a window of 128 MiB | 3.80 | 4.26 | 1.03 |
| requests of 0.3 s | 4.48 | 5.08 | 1.03 |
| requests of 0.8 s | 4.28 | 4.99 | 1.04 |
| a first request of 4 cells, not 2 | 4.28 | 5.09 | 1.03 |
| the window moves row by row | 4.28 | 5.00 | 1.03 |
| races at half the margin | 3.97 | 4.38 | 1.04 |
| **no part of a long read waits for its own data shard** | **3.82** | **4.17** | **1.03** |

The window looked like the limit, and was not. The item's tree file takes five cells, which were read from their own data shards. One of those five holders was usually silent, which took a second to find, and meanwhile the window filled and stood still.
With that fixed, 96 MiB gains only 0.06 s more, and eager races 0.11 s. Neither was taken.

With real daemons and TCP, shaped by `tc`, that change took the median from 5.25 s (5 reads) to about 4.2 s (100 reads). [Stripes](../../docs/concepts/stripes.md#speed) has the method.

## A narrow line

Eighty requests on a line of 0.5 Mbit/s all time out. Whole copies solve that with `access/line`, which tries a suspect holder alone for 5 s. With a dozen silent holders in every stripe, that would stop each read for a minute. So the stripe reader cuts its number of requests when nothing has come quickly for a whole timeout.

| 8 MiB at 0.5 Mbit/s, in virtual time; the line needs 134 s | |
|---|---|
| each range halves its own number | 279 s |
| one number for all reads, cut to a quarter | gave up after 33 s |
| that, and a read does not give up while cells arrive or just after a cut | 186 s |

The first row used a harsher model of the line, in which bytes that timed out still filled it, so it is not quite comparable. It showed the cause all the same: the tree file and the data were two ranges, which starved each other.

## Processor

Bytes are hashed twice: against the shard's ID, which finds the holder to blame, and against the item's. Asking the data shards first, when all holders are idle, spares decoding on a fast line. It gave 561 to 606 MB/s a core on loopback, against 537 to 550, in three alternating runs on a busy machine.

## Proofs

- **The proof is the catalog's own proofs, in the order asked.** Prover and verifier run the same lookup, so there is no new proof format. Sharing the upper levels of 80 paths would save about a quarter by calculation, and was not built.
- **`item=` is unchanged,** so earlier verifiers and evidence files keep their meaning.
- **A stripe is most of the proof:** 49 kB against 1.1 kB for the layout, with 80 providers and 1,100 items. So a client asks `location=` once a verdict, and then `layout=`, and `stripe=` only for a stripe that is new to it.

## Jobs

- **Runners are chosen among the holders of the input's shards.** Their rows are in the proof already, while all providers take 8 MB at full scale. The whole table is fetched only if under three of them take jobs.
- **The input is fetched within the job's turn.** Fetching first would free the place, but the turn is what refuses a replayed request. A fetch that loses its turn resumes.
- **Auditors never take an input in a stripe for refused,** since its holders are not the job's provider. They wait as for a slow one.
- **Daemons and auditors make 16 requests at once,** so that a new challenge is not one flow among 80. That number was chosen, and not measured.

## What went wrong

- Reads that began together each saw the shared memory as free, and took 170 MB where 160 was the bound. The test of it failed in 2 of 12 runs. A block now claims its bytes atomically.
- Conversion releases all of an item's copies. Scoring took "no holder" for "given up", and would have forfeited the held pay of a provider that had lost its copy, while auditors could still fetch the input.
