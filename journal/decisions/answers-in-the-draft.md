# Counting served challenges as batches arrive

## Problem

A disputed or unverified row is paid for the share of challenges that it served. The scorer worked that out after cutoff, by reading every batch again, and twice if an auditor was cut off.
We had thought that such epochs were rare. But liars can dispute a row in every epoch, and [at full scale](../runs/where-the-time-goes.md) this was nearly half of scoring, on the path to the certificate.

## Options

| option | |
|---|---|
| Read only the disputed providers' runs. | Not built. Unpacking a batch is most of the cost, and that is needed for any one run. |
| Collect garbage less often during a close. | Not built. It might save a tenth of the time, and raises a peak of memory that already misses its target. |
| **Count in the draft, from the same unpacking as the rest of a testimony.** | Chosen. Only an auditor that was cut off, and has a slot to leave out, is read again. |

The draft counts challenges that were not made or that failed, and not those that passed. So a calm epoch stores nothing more.

## Figures

`go test ./internal/score -run xx -cpu 1 -bench 'Day/^bad$'`, with generated outcomes of 300 auditors. The two commits ran in turn on an idle machine, three times each.

| | before | after |
|---|---|---|
| scoring after cutoff, s | 0.75, 0.82, 0.89 | 0.34, 0.36, 0.53 |
| what that allocates | 247 MB | 92 MB |
| drafting, over the epoch, s | 0.41, 0.42, 0.59 | 0.48, 0.50, 0.59 |
| what the draft holds | 28 MB | **43 MB** |

A calm epoch's drafting went from 0.05 to 0.11 s, in one run on a busy machine.
Those batches have no results for runs that have ended, so real ones gain more. No verdict changes.
