# A challenge costs 22 to 23 µs, mostly by waking less

> From 27 to 23 µs a challenge, by waking the runtime less and touching less memory.

## Problem

At the rate of one-minute epochs an auditor's whole process took 26 to 28 µs a challenge, against a target of 25. [challenge-path](challenge-path.md) has the roofline, of about 11.
A profile with the kernel in it (`perf record -e cpu-clock -g`) gave:

| | % |
|---|---|
| sending datagrams, which on loopback includes delivering them | 21 |
| the ordinary sample, of which the kernel has half | 20 |
| cache misses and maps between a read, its daemon and its run | about 12 |
| verifying | 11 |
| Go's monitor thread and scheduler | 9 |
| drawing from the catalog | 8 |
| receiving datagrams | 5 |

The monitor was the surprise. Any ordinary system call wakes it, and it then looks in every 20 µs until the process is idle again.

## Changes

Each row is one pair of `scenarios/minute-rate.yaml`, for one epoch. The two builds ran at the same time, on three cores each of a crowded machine, so only the difference in a row means anything.

| change | before, µs | after | gain |
|---|---|---|---|
| Datagrams use calls that the scheduler is not told of. They never wait. | 30.6 | 29.8 | 3% |
| Samples and kept connections wait in `fetch.Poller`, which looks once a step, and not in Go's poller. | 29.3 | 28.6 | 2% |
| A tag names its read's seat in a table, reads' memory is used again, and a step's daemons are loaded together. | 28.5 | 27.2 | 5% |
| Connections run on goroutines whose stacks have already grown. | 27.0 | 26.5 | 2% |

A second pair for the poller gave 36.0 and 30.4, but one side was starved. The poller adds up to 30 ms to each round trip, so rechecks, suspects' reads and stand-ins do not use it.
The HTTP and TLS code is the same on both.

On an idle machine, alternately, with the work on [overload](overload.md) and on the daemon included:

| µs a challenge | before | after |
|---|---|---|
| `minute-rate.yaml`, one epoch | 27.7, 26.5, 25.9 | **23.4, 21.7, 22.6** |

On the crowded one, with 20,000 challenges in the test of providers' kinds:

| µs a challenge | before | after |
|---|---|---|
| a daemon behind https, without UDP | 139, 144, 143 | **108, 103, 111** |
| that provider and its proxy | 438, 449, 455 | 529, 497, 536; later runs gave 424 to 445 |

The target of 100 for https is missed. A quarter is the sample's handshakes, which resuming sessions would cut; but a provider could then tell an auditor from a client.

## Not done

- **Hashing two proofs in turn,** so that the processor overlaps them, takes a chunk from 1.87 to 1.47 µs. That is 2% of the whole, for a second verifier.
- **Saving two calls on a kept connection,** a read that cannot succeed yet and an option that is already set, gained nothing: 106, 113, 111 against 109, 112, 110.
- **`sendmmsg`** can save only the entry to the kernel, which is under 2% for all calls together.
- **Fewer packets.** A challenge has two, or three where a proof does not fit the path, and one in 24 has five. Putting several providers' requests in one would help only test hosts.
