# One rule for asking more sources

> Every search asks more sources by one rule.

## Problem

Four searches asked more sources when the first stayed silent, each with its own arithmetic: the agreement's chase, the exchange's batch fetcher, its ration
for proofs and listings, and the client's races. Two had their own code for taking sources in turn.

## Decision

All are one rule: ask `First` sources, and `Growth` more for each unanswered request, up to `Most`. It is in `system/fan`, with the cursor.

| search | first, growth, most | widths while nobody answers | before |
|---|---|---|---|
| a value or a decision | 2, 3, 64 | 2, 8, 32, 64 | the same |
| a batch | 1, 1, 64 | 1, 2, 4, 8 | the same |
| a proof or a listing | 3, 2, the roster | 3, 9, 27, 81 | 3, 9, 36, 144 |
| a server | 1, 1, the caller's | 1, 2, 4, 8 | the same |

The third still passes 99 liars in three gaps, and 333 in four.

One fetcher for all four was not built. They differ in what counts as unanswered: the batch fetcher counts only a peer's first lapse ([fetching-past-liars](fetching-past-liars.md)),
and a client does not count silence that its own lack of processor time explains.

## The token bucket

Peers' allowances were a bucket written by hand, because an answer's size is known only afterwards and so must overdraw it. A `rate.Limiter` takes explicit times and
goes into debt through `ReserveN`, a burst at a time. Counting in microseconds served a flooder one batch too many in 2,958, so it counts nanoseconds.
