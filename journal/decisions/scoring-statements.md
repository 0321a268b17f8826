# Scoring a day with statements, and scoring it twice

> Statements made a verdict three times as dear as the benchmark's bad day. It now takes 0.25 s instead of 0.85, and the bad day 0.2 instead of 0.3.

## Problem

A verdict is computed on the close's critical path, often two or three times an epoch, and its garbage drives the collector. `BenchmarkDay/bad` took 0.3 s, but auditors in the first full-scale run
with everything on took 1 to 2 s. The benchmark had no statements, no later results and no change, and its last verdict was empty. This entry continues [verdict-cost](verdict-cost.md).

`Day/stating` has all four. It is the second bad day in a row, 3% of the daemons state 40,000 copies, and the verdict adopts a change that releases one item in 512 and places as many shards.
`Day/stating-first` is the first such day. Outcomes are generated, and the catalog has 1.6 million items, so its look-ups are cheaper than those of a real one.

    go test ./internal/score -run xxx -bench 'Day/^(calm|bad|stating)$' -cpu 1 -benchtime 5x

## Figures

All times are of one core of an AMD EPYC with a load of 50 to 190 on 32 cores. The same program's time varied by half with that load, so old and new ran side by side. Every root was the same.

| a draft of the same set | processor time before, ms | after | MB allocated before | after | MB that the draft holds before | after |
|---|---|---|---|---|---|---|
| bad | 285, 345, 313 | 186, 220, 200 | 94 | 53 | 43 | 38 |
| stating | 898, 834, 843 | 290, 238, 246 | 335 | 76 | 53 | 52 |
| calm, by the clock | 93, 98 | 77, 67 | 56 | 39 | 12 | 11 |

The other cases are by the clock, from two runs at a higher load, in ms.

| | bad, before | after | stating, before | after |
|---|---|---|---|---|
| the set lacks every liar's last batch | 409, 853 | 259, 381 | 1,247, 1,305 | 304, 489 |
| no liar was heard | 549, 668 | 323, 421 | 1,156, 1,252 | 400, 430 |
| 20 authors were not heard | 368, 608 | 215, 383 | 1,059, 1,079 | 399, 530 |
| the change was not expected | | | 1,045, 1,046 | 354, 432 |
| a second computation, with five more batches | 345, 476 | 224, 283 | 894, 950 | 249, 280 |
| a second one, without the change; on the bad day, of the same set | 513, 587 | 146, 161 | 838, 896 | 239, 351 |
| an outsider | 2,404, 2,497 | 1,867, 2,578 | 2,689, 2,764 | 2,636, 2,764 |
| drafting, spread over the epoch | 455, 636 | 495, 791 | 609, 672 | **978, 983** |

Opening the 200 batches of those 20 authors takes 35 ms more, of which 30 are their signatures and seeds.

## What each change gained

Times are read from profiles, since the noise in whole runs is larger than most of them. Bytes are exact. The first five rows were measured with 36,000 stated copies and a change six times as large.

| change | ms | MB allocated |
|---|---|---|
| Statements are not checked again. Each look at a field had copied all of a batch's fields and walked every set, three times a batch. | stating: 320 to 10 | 365 to 315 |
| Sections are sized once, and counted jobs and earnings use no maps. | bad: 54 to 24 | 94 to 58; stating 315 to 254 |
| The draft looks up stated and listed copies, and absences stay in a sorted list. | stating: 280 to 70 | 254 to 80 |
| An auditor's votes are counted when its last batch arrives. A set with other batches takes that auditor out and counts it again. | bad: 23 to 3 | 1 less |
| Served shares are read auditor by auditor. | bad: 36 to 13; in another pair, 34 to 24 | 1 more |
| A page of a section is not hashed if the last result, or the last verdict, has the same one. | about 35, if the set is the same; under 15 after late batches | |
| Counters add plane by plane, with no branch for a carry. | reading 99 liars: 18 to 12 | |
| Planes are cut from slabs, and reused when an auditor is read again. | no gain seen | 12 less then; the draft holds 4 less |
| Auditors that returned late are found without a branch. This matters only after an outage. | bad: 13 to 4 | |
| A stated copy's record is found by the first bits of its ID, and releases are listed by provider. | stating: 40 to 29 | |
| Smaller rows and fewer copies, in several places. | no gain seen | 4 less |
| A change voids only the look-ups at providers that it releases from, and the draft keeps the last two adoptions. | not timed alone; an unexpected change now costs about 35 more, for its plan | |

A batch's fields now alias its bytes, and a verdict's findings have no spare room behind them. In a heap profile of a full-scale close those were 9 and 5 MB. We did not measure that again.

**Costs.** Drafting a day with statements takes about 0.35 s more, during the epoch. The draft holds about 80 bytes for each copy that is claimed or listed, which the slabs make up for.
Package `wire` now uses `unsafe` twice, to view a string as bytes and bytes as a string.

## What is left

The aims were 120 ms and 30 MB, and **both are missed.** Of the 250 ms of a day with statements:

| ms | | why it stays |
|---|---|---|
| 70 | hashing about 300,000 rows | That is two SHA-256 calls a row, at about 0.12 µs each. One row more or less shifts every later page, so a second computation can reuse few. |
| 70 | grading | Each pass reads 20 to 30 MB of planes. Rule 1 needs all auditors' marks of a provider, so it waits for the set. |
| 35 | statements, absences and their bytes | |
| 30 | claims and jobs | |
| 45 | decoding and encoding rows, and entering testimonies | |

The table itself is 13 to 20 MB, the decoded rows 12 and the findings 3. So about 30 MB is the floor while rows are decoded at all. Reading liars late costs 70 ms, over half of it Rice decoding.

We considered these and did not build them:

- **Reusing the grades when only the change differs.** Standings depend on the adopted version, through retired and emptied providers. Keeping only the counts would hold 3.5 MB to save about 20 ms, by estimate.
- **Undoing a liar's last batch in place.** Half of a testimony's planes cannot be subtracted, so it would take a copy of those.
- **Counting marks with a bit for each seat.** By estimate it saves 10 to 15 ms, and it is a second way to read the planes.
- **Hashing several rows at once.** It could halve the hashing, but we know of no library that does it for rows of these lengths, and the project writes no primitives.

## Tenfold

These are bad days with 400,000 providers (`-providers 400000`), side by side, in one run each.

| | `581b1067` | before this work | now |
|---|---|---|---|
| scoring, s | 1.29 | 1.96 | 1.61 |
| allocated, MB | 339 | 418 | 359 |
| the draft holds, MB | 226 | 360 | 330 |

So the counts of served challenges, from [answers-in-the-draft](answers-in-the-draft.md), explain about 130 of the 230 MB that a tenfold auditor had gained. 30 of them are gone.
`581b1067` scores under older rules, which pay no served shares and make no second count without the auditors that were cut off. By the profiles those take 0.22 and about 0.1 s, which is most of the difference.
**Tenfold is still slower and larger than it was there.**
