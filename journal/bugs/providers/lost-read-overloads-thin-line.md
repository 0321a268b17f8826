# One lost read overloaded a thin line

A test of [sampled trials](../../decisions/sampled-trials.md) found this. Each figure is from one run, unless said.

## Problem

32 real auditors had hourly epochs. Twelve daemons each sat behind a proxy with room for 4 or 5 reads a second, which dropped any read that would wait a second.
Each daemon lost one read. Within 40 s a bulletin had suspended ten of them, in both of two runs.

1. The lost read raised a down alarm. The auditor's second read passed at once, but it told nobody.
2. The sample made about 14 reads in 1.5 s. Its own queue made some of them late, and their echoes confirmed the alarm.
3. The drops under that load raised flaky alarms. With 32 auditors that sample read 10 times a second, twice as fast as with 300, and so confirmed itself too.

## Fix

- An auditor denies its alarm when its second read passes. A sample stops when all who raised it have denied it. A seat can take back only its own alarm, so liars gain nothing.
- For one time to answer after that, echoes begin no new sample.
- Drops around a confirmed down alarm, or around the end of that suspension, raise no flaky alarm.
- A flaky sample keeps to about 5 reads a second in any roster.

| real processes: reads dropped for overload | before | first two changes | all |
|---|---|---|---|
| one lost read | 1,291; 1,055 | 0 | 2 |
| an outage of 4 s | | 1,663 | 666 |

With no lost read the old program had none in one run. It had 300 in another, while a compiler shared the cores with the proxy.

In the simulator, with 300 auditors, 40 daemons of each room lose about 20 reads in all. These are the challenges that they fail for overload:

| room | 3 | 4 | 6 |
|---|---|---|---|
| before | 462 | 312 | 213 |
| with denials | 368 | 34 | 0 |
| and no sample for echoes | 71 | 0 | 0 |

`BenchmarkKinds` gives the same times as before. Over six seeds `BenchmarkDropping` gives the same medians, within 4%. The denials take `BenchmarkFalseAlarms` from 44 messages a second to 52.

`TestOneLiarOverloadsAVeryThinProviderOnlyOnce` then failed by one challenge, in minute 29. No trial read had come for 20 s: a chance burst of challenges had filled the queue.
The simulator now counts a failure only if a trial read has come since the queue was last empty.

We also tried ignoring any drop near the auditor's own trial read. That protected thin lines as well, but some providers that drop half of their reads were then never suspended.

## An epoch's start

On 300 real auditors, providers that died as an epoch began stayed listed for 38 s. That run generated 99% of its outcomes, and a generated challenge never reaches the trials.
With real reads and 32 auditors, such deaths took 8 to 14 s, as did those in mid-epoch.

The simulator now has an epoch's start, the hush and wrong clocks. It showed one real cost: a new epoch dropped every tally, and auditors that had already read left gaps in the new order.
A sample that is under way now keeps its alarms. For deaths in the last 8 s of an epoch that took the median from 18.2 to 18.0 s, and 99% from 28.3 to 26.0 s.

## What is left

- A real outage of a few seconds still confirms an alarm, and every auditor's read can then overload a thin line for up to a minute. Liars do not take their alarms back.
- Flaky trials are paid from rations. When 400 of 8,000 simulated providers began to drop a fifth, all were suspended in 10 minutes. Of 1,600, only 528 were.
  Refunding reads that meet a drop would let lying providers cause reads without bound, so we left it.
