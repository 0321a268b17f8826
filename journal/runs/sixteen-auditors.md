# Twenty-one minutes with sixteen auditors

> 21 one-minute epochs at each auditor's full rate, and the leak that only a long run showed.

## Problem

No run at the rate of one-minute epochs had lasted more than five, and the [overload](../decisions/overload.md) had been cured only on one machine. There was machine time for about 100 cores, where full scale needs 2,000.

| what to shrink | what it would hide |
|---|---|
| providers and items | the auditor's cost, since runs follow providers |
| the length of the run | whatever builds up |
| **the roster** | the close, and the largest providers' load |

We shrank the roster, and kept each machine's load: 7,900 challenges a second for an auditor, and 4,000 for a provider machine, where 1,000 machines had 5,300.
So this says nothing of the two things that went worst there, the bad day's agreement and the ten largest providers.

## Rehearsal

Five auditors and eight provider machines, one run each. The machines differed, and so did the delays.

| | before | at `196799d` |
|---|---|---|
| µs a challenge: calm; bad day | 36; 43 | 28 to 29; 38 to 39 |
| provider machines busy, median, % | 48 | 34 to 38 |
| two of them stopped for 2 s, one of which was 87% busy | not tried | no good provider failed |

## Result

[performance.md](../../docs/reference/performance.md) has the figures, at `94a23d9`. Auditors' machines were 46 to 66% busy at the median and 84% at most, and providers' 45 to 55% and 85%. An auditor's tunnel took more processor than it did.
The 800 providers that were silent on a tenth of their copies had 16,394 marked lost after ten epochs, and those that failed fell from 705 to 279.

## The leak

The most memory of any auditor rose by about 3 MB in every calm epoch, from 88 to 120 MB. A heap profile at epoch 14 held eleven epochs' plans and tallies, where two are needed.

We first took it for a bounded remnant, since the peak of live memory then stayed within a twentieth for seven epochs. A run of 40 short epochs on one machine said otherwise, with about 24 kept. Reading the code did not find the
holder. The shortest path to each plan in a heap dump did: the router's list of spare exchanges. Taking one off left its pointer beyond the list's end. An exchange that was resent never comes back, so it stayed there, and its read
leads to the whole epoch. That is 1.7 MB an epoch at full scale, for as many epochs as the list had been long, which is thousands. Its place is now cleared.

In the same 40 epochs, plans and tallies then took 0.4 MB at the heap's peak, where they had taken 2.7. That process's resident memory still crept up, to 24 MB against 22. It was being profiled, and we did not trace that.

Five auditors on separate machines then ran ten calm epochs of 60 s at `b42ed08`, and no rule broke. The heap's peak held two epochs' tallies. The most memory that each had used still rose, from 83 to 89 MB in the second epoch to 94 to 101 in the tenth.
A running maximum rises by chance too, so that needs a run of hours to settle.
