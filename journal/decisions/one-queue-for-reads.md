# All reads of stripes share one queue

> Requests and spare cells go to the read that has waited longest, and a slow holder is not replaced while the reader's own line is full.

## Problem

[Many reads at once](../bugs/clients/stripe-readers-starved-each-other.md) failed on a slow line, and had no bound on memory. A plain limit on requests would have let the readers of one dark stripe hold up all others.

## Decision

- **One limit on requests, with no exception for each read.** Only a read whose caller is waiting joins the queue. Reading ahead for a stalled client gets what is left over.
- **A silent holder gives up its place after a second.** The fetcher now says when an answer has begun. Verified bytes cannot tell a silent holder from a full line, since on a full line no group is whole in time.
- **The limit is cut when many answers are under way and few cells come quickly.** Timeouts that span a cut are held against no holder, up to five for each holder and row.
- **While the line is narrow, a range waits for its own data shards.** K other requests would only be slower.
- **A range takes the memory for K cells before it asks for any,** so each that has begun can finish. It is decoded when its last cell comes, and keeps only what it wants.
- **A part of a cell is asked for by itself.** A file of 100 kB took 2.6 whole cells on average, by calculation, which is 1.6 times its size.

## Figures

These are in virtual time, with up to 64 reads at once.

| files, code and line | bytes fetched, and time, when only a timeout cuts the limit | when slowness does too | the line needs |
|---|---|---|---|
| 100 of 30 kB, 8 of 12, 1 Mbit/s | 1.21 times, 37 s | 1.02 times, 29 s | 24 s |
| 50 of 100 kB, 8 of 12, 1 Mbit/s | 1.10 times, 53 s | 1.01 times, 45 s | 40 s |
| 50 of 100 kB, 32 of 80, 4 Mbit/s | 1.65 times, 18 s | 1.00 times, 10 s | 10 s |

In the third row no request timed out at first, so nothing was cut, and each slow one became 32. 160 MB from 80 home uplinks takes 3.8 s at the median, as before.

Real daemons and TCP waste more. Through a gateway at 1 Mbit/s, 50 files of 100 kB took 8.4 and 8.9 MB on the wire, since short cells widened the limit until all timed out again.
So a cut now leaves at most 8 requests, and a slow cell takes one away. That took 7.4 MB and 59 s, where whole copies took 12.8 MB and 103 s. Those are single runs on a busy machine, and the model's first row rose to 1.09 times.
With 1,000 stalled readers and eight holders down, a gateway took 904 MiB, against 2.5 GiB before.

Keeping the part of a cell that a failed request had sent was considered. It would let a holder that stalls in every cell keep a read going at one timeout for each, so it was not built.
