# An auditor with 300 million records

## The question

Does an auditor of ten times the design's size, with stripes, fit one core and 1.5 GB? That is 120 million items and 180 million shards. The largest catalog [so far](tenfold.md) had 120 million records.

The catalog needs about 30 GB of disk, and making it up 20 GB of memory more. Our own machine has neither to spare, nor a quiet core. One borrowed machine with 16 cores and 64 GB answers it.

## The run

    taskset -c 1-15 go run ./internal/lab/standin -core 0 -hourly -epoch 2m -epochs 2 -providers 400000 -items 300000000 -copies 1 -warm-up 3m -day bad

One real auditor had one core of an AMD EPYC, among played peers and with no clients. Each column is the second epoch of one run, at `0c119f37`.
All 300 million records were items with one holder, so the catalog had more placements than the design's 180 million, and no layouts or stripes. It took 26 GB and 12 minutes to build, and lay in memory. Mapped files are not counted.

| | calm, with 210,000 jobs | bad day | bad day before, with 120 million and rules 6 | target |
|---|---|---|---|---|
| memory, MB | 905 | 1,282 | 957 | 1,500 |
| line, both ways, Mbit/s | 25 | 43 | 44 | 50 |
| processor time for an hour's batches and 2 minutes' challenges, s | 32 | 53 | 66 | |
| computing the verdict, s | 3.1, before the cutoff | 3.3 | 2.7 | |
| final after cutoff, s | 0.42 | **5.0** | 3.6 | 3 |

It fits one core and the line. The stand-in lacks about 250 MB of [real keys, jobs and changes](tenfold.md), so a bad day would take about 1,530 MB, which is just over. The column from before is from another machine.
We did not trace the 325 MB more, and so cannot say how much is due to the records and how much to rules 7. The trees and index take 15 GB, which an auditor with 1.5 GB reads from an SSD. That was not measured.
