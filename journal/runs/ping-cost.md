# What pings and probes cost

This corrects the calculated figures in [link](../decisions/link.md).

## Problem

Among 300 auditors, pings took more processor time than hourly challenges do. An auditor sends 120 a second and answers as many.
A profile showed that the work was mostly waking threads. Go's monitor thread alone took 28%: any ordinary system call wakes it.
Each ping also took four packets, because Linux acknowledges at once on a connection that has been idle.

## Changes

Measured with `GOMAXPROCS=1 go test -tags e2e ./bench -run 'Pings|Probes' -v`, on loopback, with played peers in a second process.
The builds ran side by side on four cores of a crowded AMD EPYC virtual machine. These are the ranges of three runs.

| | % of a core | the same with `GOMAXPROCS=4` | wakes a second | packets sent a second | MB sent an hour |
|---|---|---|---|---|---|
| before | 2.30 to 2.57 | 3.07 to 3.23 | 560 | 484 | 113 |
| reads and writes that the runtime is not told of | 1.70 to 1.80 | 2.30 to 2.58 | 180 | 484 | 113 |
| **and the answer carries the ping's acknowledgement** | **1.87 to 1.95** | 2.38 to 2.61 | 180 | **362** | **91** |

Both are in `system/rawtcp`. No frame changed, and nothing is sent or read later, so the link proves what it did and older auditors see the same bytes.

The second change costs about 0.15% of a core here. Half of that is two more system calls for each answer. The rest may be an effect of loopback,
where an acknowledgement that leaves at once is charged to the sender's process. We kept it for the fifth of the bytes that it saves.

The monitor thread also preempts goroutines. So each whole message wakes it, or handling one on a single core could keep pings from being answered.

## Probes

Making ten probes a second and answering ten took 0.89 to 0.96% of a core before, and 0.90 to 1.05% now. That is in a process with nothing else to do, so it is an upper bound.
Opening and closing a socket are ordinary calls, which wake the monitor anyway.

## Roofline

A second needs 240 writes, 240 reads and about 180 wakes, since peers ping at moments of their own. System calls are 55% of what is left, or about 1% of a core.
The writes are 26%, which on loopback includes the peer's receiving, and waiting is 19%. The rest is TLS and Go's scheduler.

## Not built

- **One exchange for both directions** would take four packets for a pair in place of six. Both auditors' rounds must then begin together, or one must spend its tolerance waiting for the other.
- **Rounds at the same moment everywhere** would save wakes. But 300 auditors that share a line or a machine would send 90,000 pings at once.
- **Reading pings on a timer** would save wakes too, and take that delay out of every peer's tolerance.
- **Counting other messages as answers** proves only one direction.
- **Datagrams** need two packets, but also another open port and authentication of their own. They would not test the connection that agreement uses.
