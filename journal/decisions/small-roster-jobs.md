# A batch carries up to 1,024 job records

**Problem.** The archive's 500,000 jobs a day are 21,000 records an epoch, and 63,000 on a bad day. We had calculated that a roster of 16 carries 4,600, and planned to give its batches more bytes.

That was a wrong guess. About 5,000 is the figure with `min_runs` lowered to 16. At the default of 300, each of 16 auditors has 19 runs for a provider, so its batch already has 292 KB for results. What bound was the limit of 256 records in a batch.

**Method.** `go test ./internal/challenge/carry -run MeasureCapacity -v -capacity` gives 16 real record books a steady load for four epochs. It finds the highest, in thousands, at which every record gets three witnesses and is carried in its due epoch. It has no network or disk.

| records an epoch | all up | five down |
|---|---|---|
| 256 in a batch, as in rules 1 to 4 | 19,000 | 13,000 |
| **1,024, from rules 5 on** | 77,000 | 53,000 |
| 1,024, with `min_runs` at 16 | 5,000 | 4,000 |

The limit in bytes is unchanged, so liars can make no input set larger than before, at any size of roster. In a mesh of 300 it allows under 256 records anyway.

**Not built.** A higher count would gain little, since two thirds of 292 KB hold about as many. A floor on bytes of 6.75 MB divided by the roster would cover a bad day with five down, by calculation, and a lowered `min_runs` too.
It would also let the liars of a small mesh send more. Without it, clients get status 429 and use the next epoch, and no accepted record is lost.

**What binds next.** A quorum of 11 re-runs 9% of the jobs. On a bad day that is 515 an epoch for each auditor, or 180 Mbit/s with inputs of 160 MB, by calculation. An auditor that cannot keep up drops samples, which accuses nobody.
