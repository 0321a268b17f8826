# Modules are rewritten before wazero runs them

> Modules are rewritten before wazero runs them, so that re-runs are exact.

## Problem

A re-run must give the provider's exact result on any processor, or honest providers are convicted. And a job must not be
able to hang or exhaust a volunteer's machine. wazero 1.12 alone gives neither:

- **NaN bits differ.** With the rewriting of floats turned off, 6 of the 28 NaNs that the tests make differed between amd64 and
  arm64 under qemu. 0/0 has its sign bit set on one and not on the other.
- **Its timeout is checked only at loops**, as its compiler's source shows. A recursion of 2^60 calls has none, and compiled
  code also blocks Go's collector, so the whole process would stop.
- **Its decoder allocates what a module declares**: up to 2^32 locals or elements from a few bytes.

## Options

| for NaNs | |
|---|---|
| refuse floats | refuses every module built with Go, whose runtime uses them |
| ignore differences in NaNs | impossible: their bits flow into integers and branches |
| replace each NaN after the operation that made it | chosen: six instructions, no branch |

| for timeouts | word count, 16 MiB | 4 KiB job |
|---|---|---|
| wazero's check, plus an empty loop at each function entry | 28 MB/s | 192 µs |
| our own counter, returning to Go when it runs out | 314 MB/s | 38 µs |

Both are `go test -bench WordCount -cpu 1 ./internal/challenge/sandbox`, on a shared AMD EPYC machine. The first was built first, on the
guess that the check was a load and a branch. It is a return to Go, about 33 ns at every turn of every loop.
That version is in the history, not in `experiments/`, as it has no advantage left but size.

## Choice

One pass over the module caps its memory, refuses counts that its bytes do not back, canonicalizes NaNs and adds the counter.
The counter's slow path is `memory.grow(0)`, which returns to Go without an import, so no function is renumbered. A module
that names a global beyond its own is refused, or it could refill the counter.

The counter could have been a deterministic limit, making "too slow" a result. That would fix a cost for each instruction in
the protocol for good, so time stays a local limit that accuses nobody. Stack overflow is treated the same way, because frame
sizes differ between processors.

Two smaller leaks were closed. Reads of standard input are always filled, since a module can see short reads, and a network
makes different ones from a disk. And a failed read or write stops the job, where an error code would let it print something.

## A provider's jobs leave its process

Auditors already used a [child process](../runs/seams-review.md#a-job-inside-an-auditor). Providers compiled in the daemon, without
limit, on the argument that only authorized clients send modules. But one careless client could then have a provider failed.

| where a provider runs a job | CPU for a 4 KiB job | |
|---|---|---|
| in the daemon | 0.04 ms | no bound on compiling |
| a new process for each job | 14 ms | and a Go module is compiled again each time, for 2 s |
| **a process for each program, kept for a minute** | 0.47 ms | chosen |
| one lasting process for all programs | not built | whether a job fits would depend on what was cached before it |

These are from `go test -bench 'Isolated|WordCount' -cpu 1 ./internal/challenge/sandbox` on a loaded machine. The pipe is not
free: counting 16 MiB takes 166 ms of CPU in both processes together, against 44 to 70 ms in one. We guessed that encoding the
input was the cost, and sending it plain gained only 5%. The child asks for input as the module reads it, so damage in a part
that is never read fails nothing, as before.

To check it, twelve loops of `job run` sent a 40 KB module that is quadratic to compile to a real provider, pinned to one core
with `--jobs 2`, for 45 s, while we read from it:

| | before | after |
|---|---|---|
| the daemon's peak memory | 1,694 MB | 37 MB, and 753 MB in two children |
| reads: median, slowest 1%, worst | 11, 46, 237 ms | 4.7, 12, 23 ms |
| the costly jobs | still compiling when their clients gave up | refused at 384 MiB |
| another client's small jobs | 0 of 4 ran | 1 of 5 ran |

Reads were quick enough that children keep the daemon's priority. The last row stayed poor because a turn could last over a
minute and a job waited 10 s. Places are now [taken back](limits.md#job-turns).

## What jobs cost an auditor

With 300 auditors on one machine we suspected the child processes. They were innocent: 21,000 jobs an epoch give an auditor about
ten re-runs, so 0.15 s. Auditors therefore keep no process. The clients' signatures on all 21,000 records cost several times that.
Microseconds for one signature, the best of 40 tries:

| checked at once | 1 | 7, a usual batch | 32 | 201 |
|---|---|---|---|---|
| as it was | 55 | 24 | 18 | 17 |
| with the library's cache of expanded keys, as now | 41 | 19 | 14 | 13 |

Votes, receipts and seals gain the same fifth. Holding records back until 32 had gathered would save another 0.1 s an epoch,
and was not built.

## What is left

- SIMD is refused, to keep the rewriter small.
- A child runs as its parent's user, so code that escaped wazero could read the key's file.

`FuzzAnyModuleIsRefusedOrRunsTheSameTwice` ran 700,000 modules with no crash and no differing result.
