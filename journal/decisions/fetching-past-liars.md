# Fetching a missing batch once, when liars claim to have it

> A missing batch is asked of one more peer for each that lets it down.

## Problem

After a restart or a partition an auditor lacks up to 3,000 batches that 200 peers all hold. Each should arrive once.
But a claim costs nothing: 99 liars can claim a batch that one honest auditor has, and then stay silent. With only 201 honest
seals, nothing is agreed until that batch arrives.

## Options

Only the last was built. The others were ruled out by arithmetic, at a timeout of 0.6 s.

| | after a partition | one holder among 99 liars |
|---|---|---|
| push all that a peer's inventory lacks | 150 copies of each batch | one trip |
| ask one claimant at a time | one copy | up to 60 s |
| double the number asked at each timeout | one copy, but liars can run the count up on a future slot and make 64 honest peers send it | 7 timeouts |
| **ask one more for each peer that has newly let this batch down** | one copy | 7 timeouts |

The last doubles for as long as it meets new liars, and each liar can be new only once until it delivers something or
reconnects. Peers that have failed are asked only when no other claims the batch.

A slow receiver must not mistake its own queue for silence, or it asks again and gets slower. So a request does not lapse while
its peer is still delivering others, up to 3 s.

## Measured

With the benchmark in [seals-as-differences.md](seals-as-differences.md), at 300 auditors:

- After an even split, the worst auditor received 4.27 MB and 4.39 MB of batches in two runs, for an epoch of 4.27 MB.
- With 99 batches at one honest auditor and all liars claiming them, 4.38 MB, and the verdict took 3.1 s. That is the slowest
  attack measured.

## Pushes and backlogs

Only a fresh batch is pushed. Batches that waited for their epoch's terms are announced and then fetched. Auditors open
an epoch some milliseconds apart, and one that has not yet opened it would have to drop a push, or store bytes that it cannot check.
The extra round trip overlaps with the agreement on the epoch before.
