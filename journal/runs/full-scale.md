# Full scale, with every challenge real

> Every challenge real, on shared machines: 6.5 minutes held, and 5 overloaded the providers. *Continued in [thousand-machines](thousand-machines.md).*

## Problem

The headline is 300 auditors making 120 million challenges in five minutes. Its parts had been measured, and never the whole.
That takes about 500 cores, and we could get 474, for about half an hour. The figures are in [earlier-runs.md](earlier-runs.md).

## One machine for each auditor, or shared ones

| | at 1,710 challenges a second for each auditor |
|---|---|
| a one-core machine each | 95 to 100% busy, a quarter of that withheld by the host. Single auditors fell to 1,200 a second. |
| **four on a four-core machine** | 43 to 83% busy, and no challenge shed |
| five on a four-core machine | 64 to 81% busy, and one machine at 97% |

These are five-second samples from the 5-minute run. We had expected sharing to be the harsher case. But the tunnel that carries a
machine's traffic costs more than the auditor, and moves more packets at once when it serves several. We could not get 300 machines
either. So the runs mix all three, and no auditor had more than one thread.

## Five minutes

One epoch made 98.4% of its challenges, and failed 1,976 providers that had refused nothing. We looked up where each lived:

| provider machine | failed there | honest auditors' accusations of perfect providers |
|---|---|---|
| four cores | 948 | 220,012 |
| four cores | 752 | 222,156 |
| two cores | 276 | 108,859 |
| the other 43 | 0 | 1,254 |

Those three logged 28 to 63% of the requests that the others did. So the verdict was right: their providers did not answer. Two of
them were only 60% busy. A tunnel has one thread, and we guess that it, or the host's network, was the limit. Each four-core machine
had 11,600 connections a second. The rehearsal had been safe at 8,500, and had lost a machine at 17,000.

| next step | |
|---|---|
| more provider machines | none could be had |
| the same run without the three | The rest would carry 6% more, and one of the three had been sound in the rehearsal. Another would probably have given way. |
| share connections to providers | not built; it would measure an easier job than the real one |
| **a longer epoch** | Chosen. 6.5 minutes brings a provider machine to 9,100 a second, and gives a figure for what is sustained. |

That run dropped one of the three machines and halved the load of the other two. It passed. One provider machine lost packets for a
while in epoch 1, and drew 9,878 accusations without any of its providers failing. We did not search between 5 and 6.5 minutes.

The auditors' own processes used 74 s of a 300 s epoch, at the median. So we expect five minutes to hold where the network is not
paid for from the same core. That is an inference, and the target stands as missed.

## The attack that was not a flood

With generated outcomes, the epoch of forks, withholding and floods had taken 19.9 s to certify in the
[first run](first-300-machines.md). We had blamed the flood, and after two rounds of limits on it virtual time said 2.1 s. The real
run took 21.0 s, with under half the traffic and an auditor that was mostly idle. The unchanged time was the clue.

The logs had 290 different seals. The epoch before had frozen 99 auditors, and they came back just as the forks began. Neither the
benchmark nor the small scenario had a fault *before* the attack. [unlike-seals.md](../decisions/unlike-seals.md) has the change.

We had machine time left for three epochs, and cut `full-faults.yaml` down to `full-attacks.yaml`. That was a mistake of the same
kind: it drops the pause, and had 68 different seals. Its 5.0 s shows that the attack alone is within the target, and not that the worst case is cured.
