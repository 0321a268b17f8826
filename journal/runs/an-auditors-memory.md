# Where an auditor's memory goes

**Question.** A tenfold auditor took 230 MB more than at `581b1067`, and one at full scale misses its 300 MB on a bad day. What holds the memory?

    taskset -c 1-3 go run ./internal/lab/standin -core 0 -hourly -day bad -epochs 2 -profile heap
    ... -epoch 2m -providers 400000 -items 6700000 -warm-up 40s      # tenfold

Each figure is from one run, on a machine that other work kept busy. The profile is of the live heap at its largest, which is late in the close. Profiles catch different moments of that, so the scoring row is not comparable.

| MB | full scale | tenfold | tenfold at `581b1067` |
|---|---|---|---|
| the scoring draft's counts and bit planes | 23 | 245 | 139 |
| peers' batches, as they arrived | 37 | 140 | 140 |
| scoring: the rows, and the table that is made of them | 21 | 129 to about 290 | about 250 |
| the catalog's providers and holdings | 8 | 85 | 74 |
| auditing: the marks of open slots | 6 | 58 | 29 |
| plans; the count for contests; trials | 3; 3; 3 | 28; 28; 27 | 28; 28; 15 |
| all that is live | 153 | 859 to 976 | 824 |
| resident, at the peak of the second epoch | 255 | 1,286 | 1,067 |

**Most of the growth is the draft's count of answers,** 106 MB, which rules 7 need to pay disputed providers for what they served. A second open slot was 29 MB, the trials' state 12, and the catalog's providers 11. The collector adds 15% to each.

## Changes

| change | gain, tenfold |
|---|---|
| A run's mark keeps 4 bytes of its lot, and not 32. The lot is hashed again. | 29 MB with two slots open. `BenchmarkEpoch` takes the same time. |
| The count for contests frees a seat's ended runs after its last batch. | 19 MB |
| Contests are sorted without a stable sort. | The stable one took 0.09 s of each slot's opening. |

With these, and with that day's changes to scoring, the peaks were 224 MB and 1,238 MB.

## What the stand-in leaves out

Its peers send no alarms and no reports for bulletins. On a real bad day those add up to 27 MB for reports, and about 10.5 kB for each read that waits on a silent provider (`BenchmarkSilentReads` in `route`).
Trials can have 2,500 of those under way, and an auditor 8,192 reads in all: 26 and 86 MB. Most of that is a goroutine's stack, so only reading without a goroutine for each would remove it.

## Skipped challenges

The second epochs of four tenfold runs left out 0.003, 1, 5 and 13% of their challenges, and one at `581b1067` 4%. The last three ran beside other benchmarks on the same four cores. So we found no difference between the builds.
A slot takes about 0.4 s to open at that size, which matters with slots of 12 s, and not with those of 6 minutes.

## Challenges during the close

[A profile](where-the-time-goes.md) gave the next epoch's challenges 9% of the processor around a cutoff. It ran from 2 s before to 5 s after, and the hush of its short epochs lasted 1 s.
With the hourly hush of 2 s, a profile from the cutoff to the verdict, 1.1 s later, had none of its 30 samples in auditing or in reads. So they delay only a close that outlasts the hush.
[Leaving them out then](../decisions/yielding-to-the-close.md) gained nothing, and we did not try it again.
