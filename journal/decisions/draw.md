# Drawing from 36 million copies

> Draws are made in groups, so that their cache misses overlap.

## Problem

A challenge has 25 µs, and finding what to ask took about 4.5 of them. A draw reads three nodes in turn: a provider's inner node, a leaf, and the
item's bucket. They lie in 860 MB of mapped files, so each misses the cache and the page tables, and each address depends on the node before.

## Roofline

| for each challenge | least |
|---|---|
| lot and ticket, 2 SHA-256 blocks each | 0.2 µs |
| 3 nodes of about 550 bytes: checksums, and about 64 numbers in the leaf | 0.6 µs |
| 3 page walks and 27 cache lines | 1.2 µs one after another; about 0.4 µs if they overlap |

These are estimates from profiles. So about 1.2 µs is the floor without a new index.

## Options

`go test ./internal/challenge -run xxx -bench Draw -items 12000000 -keep DIR`, with the lot and the ticket. The machine was busy, and times moved by a third from one minute to the next.

| | µs |
|---|---|
| one at a time | 4.5 to 5.9 |
| the same with a tighter search of each node | 4.5 to 5.2 |
| 32 at a time, each level's nodes first touched by plain loads | 2.5 to 4.0 |
| **32 at a time, each search asking for its next node with a prefetch instruction** | 2.9 to 3.6 |

The last two could not be told apart on that machine. Prefetching was kept because it cannot fault on a damaged file and needs no second pass.
In the last three alternating pairs, the first row took 5.7 µs and the last 3.5 to 3.6.

On a quiet AMD EPYC, `go test ./internal/challenge/audit -run xxx -bench Epoch -items 12000000 -keep DIR` times all of an auditor's decisions, the draw included. Three alternating runs:

| µs for each challenge | before | after |
|---|---|---|
| calm day | 4.01 to 4.20 | 2.68 to 2.74 |
| bad day | 4.17 to 4.31 | 2.68 to 2.84 |

A ticket now hashes 64 bytes of the chunk, at a place that the lot picks, instead of all of it. That is 2 blocks instead of 19, and was not timed by itself.
Claims are looked up 32 at a time in the same way when a verdict is computed.

## Not built

- A flat table of every copy would make it one miss. At 40 bytes each it is 1.4 GB, and must be rewritten for every change.
- Keeping the inner nodes on the heap would save one page walk of three, for about 8 MB.

## Wrong guess

Overlapping was expected to hide the misses altogether. A third of the time is still spent in the prefetch instructions, probably because the
processor walks only a few page tables at once, and a virtual machine has two sets of them.
