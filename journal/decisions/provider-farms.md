# What it costs to simulate 40,000 providers

> Simulated providers answer from one loop, and are spread over farms by load.

## Problem

Full scale is about 470,000 new connections a second. Two rehearsals at a tenth of that overloaded the machines that play
the providers: one ran out of descriptors, and one out of processor time. The mesh then failed nearly every provider.

## Proofs were not the cost

Making an item's proof was 3% of a farm's profile. The rest was Go's scheduler waking threads (35%), and sockets entering
and leaving the poller, each with a goroutine, two deadlines and `http.ReadRequest`.

Four auditors challenged one farm for a slot, over loopback. Both builds ran at the same time, on a crowded machine.

| | farm's CPU for each | packets |
|---|---|---|
| a goroutine for each connection | 160 µs | 8.0 |
| **one loop that accepts, reads, writes and later closes** | 60 µs | 5.0 |

The kernel offers a connection only once its request has arrived (`TCP_DEFER_ACCEPT`), so the loop never waits for a caller.
It sleeps 2 ms between rounds, which adds that much to an answer. Jobs, long answers and delays still get a goroutine.
A farm keeps at most 4,096 answered sockets open. Before, it held one from the handshake to the reset, and both came later
as the machine fell behind. [challenge-connections](challenge-connections.md) has the packets.

The first version had a single thread. In `attacks.yaml` on 8 crowded cores, a third of what that scenario asks for, it got
one thread's share of the processor and 1,432 good providers failed. A farm now takes more threads while callers queue. On the
same cores 1 failed, against 1,246 with the old farm. With its time stretched to fit the cores, as `make test` does, none did.

## All the large providers were on one farm

Providers were dealt to farms by ID, and the ten large ones have IDs 4,000 apart. So with 4, 8, 50 or 100 farms they all met
on one. By calculation, the busiest of 100 would have had six times the mean load. Providers now go, busiest first, to the farm
with the fewest expected runs. A test counts real placements, and holds 100 farms within 10% of each other.

One large provider draws a two-hundredth of all challenges, so more than 200 farms cannot be even.

## On separate machines

`full-rate.yaml` ran with one core for most auditors, and 12 provider cores: four machines of 2 and one of 4. That is 4,250
connections a second for each core. Traffic passed through a tunnel in user space, processors differed, and bursts were
still 20 ms apart. Three of the 30 auditors had a stale roster and never joined.

| epoch | planned challenges made | verdict wait (s) | good providers failed |
|---|---|---|---|
| 1 | 99.8% | 0.76 | 39 |
| 2 | 98.4% | 0.79 | 18,761 |

Three machines of 2 cores held, 85% busy at 8,450 connections a second. The farm took a quarter of one core. The fourth lost
a fifth of its time to its host, and collapsed. So did the machine of 4 cores, because the tunnel has one thread and carries
about 15,000 connections a second. Small machines therefore serve most for each core. An auditor's machine was 50 to 100% busy:
25% for the auditor, and 32% for the tunnel.

The mesh's own extra challenges did not start the collapse, which came before the slot for contests. They were about 5% of the
load, mostly from the three outsiders: an auditor that discards every slot still tries to make up for the last one.
Contests can deepen one, though. A machine that has lost many runs has many providers contested at once, and each of those is
asked up to 21 times as often in the last slot. Farms count by the epoch, so the logs do not show how much that added.

A second run had 24 provider cores (four machines of 2 and four of 4), bursts 100 ms apart, and all 30 auditors, four of them
sharing a larger machine. Each farm served 3,950 connections a second, within 1% of every other.

| epoch | observations | planned challenges made | verdict wait (s) | good providers failed |
|---|---|---|---|---|
| 1 | 14,164,576 | 99.06% | 0.64 | 0 |
| 2 | 14,190,210 | 99.19% | 0.55 | 0 |

No honest auditor accused a good provider. An auditor's own process used 51 to 85 s of processor in epoch 2, for 473,000
challenges: 5,600 to 9,200 for each second. The 99% was met narrowly, and by less than in the first run's first epoch. Three
auditors often signed their slots late, and two of them read 3.5% fewer bytes, so slow machines probably shed the rest. The logs
have no count for each auditor, and the longer bursts are not ruled out. Both runs had the timer slack of the auditor's service,
and opened the tunnel's links before the first challenge.
