# A sample confirms an alarm before all auditors read

This replaces the trials and rations of [Alarms and trials](alarms-and-trials.md). [Bulletins](../../docs/concepts/bulletins.md#alarms-and-trials) describes the result.
Figures are simulated by `internal/lab/trialsim` with 300 auditors, once each, unless said.

## Problem

One alarm made every auditor read: 50 reads a second, for 6 s or for 96 s.

- A thin provider failed counted challenges under that load.
- Every false alarm cost a whole trial. In a bad day's second hour trial reads were 29% of the plan, and a dead provider took 47 s at 99%.
  We suspected worn rations. We did not trace those cases, because the first problem needed a new design anyway.
- With 300 real auditors, some small home on half of the farms saw about 100 connections in one second. The code let all auditors empty a liar's queue together.

## Why an order is needed

Counting reports cannot tell a live provider from a dead one early. 99 liars can say "late" at once about a live one, or "fine" about a dead one.
So auditors read in a common random order, and a report counts at its sender's place. Liars then hold about a third of any stretch.
The lead of "late" over everything else falls by a third for each place at a live provider, and rises by a third at a dead one. This is Page's CUSUM test.

| lead that confirms | 10 | 11 | **12** | 13 |
|---|---|---|---|---|
| orders in which 99 liars reach it alone, of 60,000 shuffles | 2.8% | 1.2% | 0.5% | 0.2% |

A lead of 11 gained 0.3 s. Turns go by the wall clock: if they counted from an alarm's arrival, liars could time their alarms to make everybody read at once.

## Roofline

Calculated, with 99 liars covering:

| part | seconds |
|---|---|
| the first honest challenge, median | 1.2 |
| it is late, and the alarm travels | 1.2 |
| the sample reaches a lead of 12 | 4.3 |
| 150 honest auditors have begun a read | 2.1 |
| the time to answer, and the link's proof | 5.9 |
| agreement, as modelled | 1.5 |
| total | 16.2 |

The old design took 15.2 s. Its 14 s on a bad day came from liars who reported each death, which `-partial=false` switches off.

## Each change alone

`BenchmarkKinds`, seed 503, which was not used for tuning. Cells are the median and 99%, in seconds.

| variant | dead | four of one home | stock server |
|---|---|---|---|
| as built | 16.2; 23.9 | 17.0; 24.7 | 51; 85 |
| every sample begins slowly | 18.5; 26.2 | 19.2; 26.1 | 56; 95 |
| an alarm needs two late reads | 17.2; 24.4 | 18.0; 31.9 | 54; 94 |
| a confirmed alarm's reads take 6 s, not 3 | 18.3; 25.9 | 18.6; 25.5 | 52; 91 |
| a late read still blocks its home | 16.2; 23.5 | 25.9; 33.5 | 54; 84 |
| clocks are off by up to 1 s either way | 17.3; 25.3 | 18.1; 26.4 | 53; 83 |

## A bad day

`BenchmarkBadDay`, 40,000 providers, second hour. Before is seed 78, with liars that report deaths. Now is seed 502, without them, and was not used for tuning.

| | before | now |
|---|---|---|
| dead: median; 99% | 14; 47 s | 16.6; 25.0 s |
| four of one home | 25; 32 s | 17; 30 s |
| stock server | 162; 210 s | 52; 87 s |
| back | 9; 16 s | 53; 79 s |
| drops 20%; 10%: median | 127; 272 s | 115; 235 s |
| flapping: downtime listed | 23% | 8.0% |
| trial reads | 29% | 16.3% |
| the last of 12,000, from `BenchmarkRegion` | 70 s | 36 s |

Of the reads, 6.0 points went to providers that drop a tenth or more, 4.4 to lying ones, and 3.5 to those that drop 1%.

One of 100 that drop 20% was never suspended. Liars hold 24 of the first 47 places in 0.4% of orders, which fits, so a majority of the first 63 now confirms too.
Each auditor also heard 300 messages of alarms a second. Flaky alarms now wait up to 2.5 s to share a message, which took `BenchmarkFalseAlarms` from 64 to 43.
After those two changes we ran only 8,000 providers, with seed 505. False alarms are five times as dense there, so many providers count as thin: a dead one took 18.8 s and 27.5 s, and a return 76 s.

## Thin providers

`BenchmarkThin`. Cells are the challenges that a sound daemon fails, by its room in reads a second. It gets 3,000 in an hour, and about 6% fail it.

| | room 3 | 10 | 15 | 20 |
|---|---|---|---|---|
| one liar for an hour: before | 345 | 0 | | 0 |
| now | 40 | 0 | 0 | |
| 99 liars in turn: before, in an hour | 531 | 146 | | 41 |
| now, in 20 minutes | 80 | 1 | 0 | |

**The slow start is a real trade-off.** With every sample beginning at 2 reads a second, one liar did no harm at a room of 4. But that costs every dead provider 2.3 s, which leaves too little of the 20 s for real networks.
So a sample begins slowly only after an overload. A daemon with room for under 8 then has one overload in six epochs, which costs 1 to 2% of one epoch's challenges.
A single lost read can start that one too, where the old design needed two in a row. That was [fixed later](../bugs/providers/lost-read-overloads-thin-line.md).

A return is read at 5 a second, since the provider then answers. It takes 53 s under slander, in place of 9. The target is 90.

## What did not work

| tried | result |
|---|---|
| Samples at 8 reads a second, with no slow start and no denial of late reads | A queue makes reads late, and their echoes keep the queue full. One liar cost a room of 5 about 97 challenges an hour. |
| Late after 0.5 s for a provider that is usually fast | A room of 4 failed challenges again. The short benchmark has no history, so it showed no gain; 0.7 s was calculated. |
| An auditor's own check of 10 reads after a drop | A first sample costs as little. Removing the check, with smaller rations and other changes, took reads from 22% to 16.5% of the plan. They were not measured apart. |
| Denials end a return's trial for six minutes | One false alarm about a dead provider then delayed its true return by minutes. They now pause it for 10 s. |

Putting challenges off during a trial was not built. Liars could keep a trial going, and so shield a provider.

## Tenfold, and small rosters

| measure | result |
|---|---|
| one trial machine, 120,000 of 400,000 tried together, false alarms about all others; measured | 189 MB |
| one bulletin machine counting 300 auditors' reports on those; measured | 57 MB; 16 s of work for 120 s |
| its full report, compressed; measured | 45 kB, from 240 |
| 30% die together; a model with 12,000 providers, and the limits on reads and alarms scaled down alike | 130 s; the last 159 s; back in 90 s |
| 16 auditors and 40,000 providers: dead, median and 99% | 9 s; 10 s; back in 6 s |

The whole mesh was not simulated with 400,000 providers. The bound there is 1,000 reads a second, and silent providers hold about as many sockets as an auditor allows itself.

## What is left

- Several liars together can overload a daemon with room for under 15 reads a second. A rate that each provider declares [now fixes that](../bugs/providers/trials-overload-thin-lines.md).
- A dead stock server takes about 50 s. Its sample needs about 33 turns, at 1.1 a second.
- Liars' floods on a channel cross the line at 64 kB a second each. Slowing the whole connection would let stalled bulletins delay a verdict.
  Each channel needs credit of its own in the peer protocol, and liars could then flood with other frames instead.
- Alarms are more frequent, and each goes to every peer. That costs processor time, which was already over its target of 10% on a bad day.
