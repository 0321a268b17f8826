# Computing a verdict in 0.3 s

> Scoring a full epoch on one core. *Continued in [scoring-ahead](scoring-ahead.md).*

A full epoch is 300 auditors, 57,000 runs and 10 slots: 170 million results, on one core and in a small part of 200 MB.

    go test ./internal/score -run xxx -bench Compute -cpu 1 -benchtime 5x

The outcomes are generated, and carry no job records or claims; [claim-budget.md](claim-budget.md) has the cost of those. "Usual" has 1% of
providers dead and 5% dropping 2%. The slanderers fail every run at a random slot. "Repair" adopts a change that releases 3% of items.
Times are the median and range of seven runs, alternating between the last two versions. The AMD EPYC virtual machine had a
load of 15 to 53 on 32 cores.

| ms | usual | a fifth dead | 99 slanderers | both | usual, repair | a fifth dead, repair |
|---|---|---|---|---|---|---|
| first version, 47,600 runs, quiet machine | 336 | 437 | 368 | 497 | | |
| a byte for every cell, 56,800 runs | 162 (104–199) | 370 (224–402) | 360 (232–401) | 406 (309–557) | 174 (114–247) | 402 (271–571) |
| shipped | 105 (83–145) | 131 (101–190) | 220 (133–242) | 179 (141–262) | 124 (86–168) | 156 (126–227) |
| MB allocated before, and now | 50, 34 | 49, 38 | 62, 40 | 60, 43 | 52, 37 | 51, 40 |

The last two versions give the same rows for providers and auditors in every case. At a load near 100, a nearly final version
took up to 345 ms.

**Two epochs still miss the target** (`-bench LongBatches`, three runs). With a fifth dead and no receipts at all, every batch lists the
ended runs again: 253 to 374 ms. And 99 liars that fill their batches with random results make 50 million to unpack: 571 to 807 ms.

## What made the difference

- **Ended runs are not listed again** ([batch-coding.md](batch-coding.md)). Unpacking them had been the top of the profile.
- **Visit only the unusual.** A batch's usual result is one addition. Providers that no batch singles out share a summary.
- **64 runs at a time.** Stretches unpack to words of bits, so skipping the closed runs among them is one operation.
- **Keep only unusual cells.** All that scoring needs of a run is a byte: its passes, and whether it failed. Storing one for
  every auditor and run took 17 MB. Each seat now has a mask for every 64 runs and the cells that it marks, and readers
  unpack one such tile a seat at a time. A tile that is over half unusual is kept whole.
- **Scores start from the totals.** All but `f` auditors weigh the same, so the second pass reads only the demoted.
- **No sort for the common provider.** Most auditors saw it pass everything, and those are counted, not sorted.

Our wrong guesses: a plain pass over 17 million cells took over twice the 40 ms that we expected. The new batch format alone
made slander slower (393 ms against 313, on a busy machine), since its stretches are short. And unpacking tiles with the seats of one run side by side, to
read them faster, became the top of the profile. What is left is flat: nearly half of the usual epoch is reading, writing and hashing 40,000 rows.

Not built: folding batches as they arrive. It would take the unpacking off the wait for a verdict, but does nothing for an
outsider who recomputes.

## Released placements

A failure on a placement that has since been released must not count. Finding which item a challenge asked for takes two
catalog look-ups, about 5 µs. We first did that for each failure of each provider that had released anything, expecting few.
But repair releases copies from exactly the providers that are dead.

| a change releases 3% of items, measured on the second version | every failure | within a budget (shipped) |
|---|---|---|
| usual | 3,340 ms | 119 ms |
| a fifth dead | 21,300 ms | 294 ms |

Slanderers could have forced the same delay. Now a first pass finds whom the look-ups could matter to. Those that would fail
are always examined, unless silence alone fails them; the rest only within 20,000 look-ups, which covers all of a small mesh.
The cost is the limit stated in `docs/scoring.md`. The first class has no bound: it costs 1.5 ms for each provider that has
both released placements and enough bad data to fail.

This entry describes the first release. [scoring-ahead.md](scoring-ahead.md) replaced its cells with bit planes, and rules 3 need no look-ups.
