# Do knocks hold a struggling machine down?

## The question

In the [last run](crowd-and-power-cut.md#time-listed) of `full-listed.yaml`, 331 providers that had logged no failure were suspended. Those that we traced were on one machine, which simulated a thousand.
Did [knocks](../decisions/knocks-and-refusals.md) overload it, or was it only a slow machine?

One machine cannot say, since the load in question comes from 300 auditors, and would take the same cores as the providers.
The smallest cluster is that of the run before knocks: 75 machines for auditors, 40 for providers and 8 for clients, each with four cores.

The first run is the scenario as it stands. Machines differ too much to compare two runs. So in a second, short run, auditors knock only at every other providers' machine, and we slow pairs of those machines on purpose.

## The scenario as it stands

It ran at `dcae3c9b`, with a grader that also counts by machine. [The manual](../../docs/reference/performance.md#how-long-a-bad-provider-stays-listed) has its figures.
**The check of promise 8 broke again: 346 providers that had logged no failure were suspended, all on one of the 40 machines.** This time each machine's kernel was sampled:

| s into the run | processor time that its host withheld | connections taken, a second | packets received, a second | |
|---|---|---|---|---|
| 720 | 6% | 1,100 | 12,000 | as on the others |
| 730 | 11% | 4,800 | 44,000 | 12,000 providers return, which loads every machine so |
| 750; 760 | **59%; 73%** | 3,400; 1,700 | 29,000; 18,000 | the first suspension follows at 772 s |
| 810 | 4% | **13** | 97,000 | it has its cores again, and half of them are idle |
| 840 | 1% | 2,300 | 169,000 | |
| 850 | 4% | 3,600 | 30,000 | it has recovered |

So the machine really was down for over a minute, and the bulletins were right. Its kernel answered 1.1 million callers with SYN cookies, and the other 39 answered none so.
The check takes a provider for sound unless its farm logged a failure, and these reads never reached the farm. The report even said that no listen queue had overflowed, since it counted only the queue of finished connections. It now counts both. The check is unchanged.

The slow host began it, and trials kept it going. Each of the machine's thousand providers counts as a home, so each got a whole trial. Callers whose handshakes are late then send their packets again.
A real machine is one home, and gets a thousandth of that.

## With and without knocks

This run took seven minutes of the bad day, with no regional outage. Six pairs of machines had a fault for 25 s, and auditors knocked at one of each pair.
The figures are seconds from the fault's end until the machine received under 60,000 packets a second again, from samples 10 s apart.

| fault | with knocks | without |
|---|---|---|
| it sends 3 s late | 62; 102 | 72; 62 |
| it sends nothing | 42; 12 | 22; 12 |
| its line has 20 Mbit/s | 42; over 72, when the run ended | 12; 62 |

**Such a machine is held down without knocks too, and knocks seem to prolong it:** by 20 s at the median, and in four pairs of six. Two of the six with knocks also stalled a second time, when others recovered, and none of those without.
The 28 machines with no fault had no sound provider suspended, and took 1,538 connections a second with knocks and 1,535 without.

We keep knocks. They are capped for each home as reads are, and save 39 s for a dead stock server. Providers that shared a machine under different names each got a whole cap, until [they shared that of their address](../decisions/a-cap-for-each-address.md).
[A later run](stalled-machines.md) with that cap suspended no sound provider.

The two runs held 492 cores for 32 minutes.
