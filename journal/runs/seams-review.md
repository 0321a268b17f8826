# Reading across the seams

> Faults found where the parts meet.

Each package had passed its own tests. This entry records a reading of the paths between them, and of the code against what
it relies on. Figures are from a shared 32-core machine under heavy load.

## Claims that nobody can decide buried true ones

Rechecks of a provider are capped, and go oldest first. Three kinds of claim about a job were never decided, so they took the
cap again in every slot: a forged record, a job that gives auditors no result, and any claim by a discredited accuser once
its four epochs of doubt had passed. Two liars of seven kept a cheat from being barred (`go test ./internal/challenge/audit -run Bury`).
The cap is shared, so the same trick would shield a lost copy.

Refuting a forged record was the obvious repair, but that discredits the accuser for 24 epochs, and an honest one can hold a
record under a key that has just changed. So such a claim is refuted and its accuser only doubted, as after a re-run with no
result. Discredited claims take no budget, and claims may fill only half of the queue that sampled re-runs also need.

## A starved auditor blamed providers

The meter of pauses noticed only single gaps of half a second. `go test ./internal/challenge/fetch -run Starved -v` starves a real
process that makes 1,200 challenges to a healthy provider in another:

| the process | reported as no answer, before | after |
|---|---|---|
| has 40 spinning goroutines | 17 | 0 |
| has 150 | 951 | 0 |
| runs 5 ms in every 100 | 1,169 | 0 |
| runs 5 ms in every 305 | 992 | 0 |

All lateness of its tick now counts, and the tick yields first, because Go runs a timer's goroutine ahead of the queue.

That was not enough. `scenarios/colluders.yaml`, with its 31 auditors pinned to three cores and its providers left free,
one run each:

| | epochs final, of 2 | worst wait | of 100 silent providers, failed | good ones failed |
|---|---|---|---|---|
| at first | 0 | | | |
| a late tick also halves the challenges in flight | 2 | 3.9 s | 67, then none afresh | 0 |
| and a silence stands if the request left promptly and the socket is empty | 2 | 2.0 s | 100 in both | 0 |

At first the backlog of challenges delayed heartbeats until peers dropped each other. Refusing new challenges outright while
ticks were late was tried too: it let a burst in whenever the queue drained. Pinning the providers as well was a mistake in the
experiment, since they then really miss their deadlines, and hundreds were failed.

## So did one with a full uplink

It still hears a quorum, so no rule applied. With its writes delayed by 1.5 s, a daemon reported silences and shut-outs
(`go test ./internal/auditor -run FullUplink`).

| evidence of own trouble | |
|---|---|
| many providers silent or slow at once | providers could arrange it, and a real regional outage would be excused |
| the kernel's round-trip estimate | Linux only, and blind to queues in the process |
| separate probes of a few peers | more traffic, and a third of a small sample is too often half |
| an echo of the clock in every heartbeat | chosen: it fits the two bytes that a ping left unused |

A challenge is not asked while round trips to most peers, and to more than `f`, take over a second. Loss without delay is not
noticed, and the onset takes up to two heartbeats to show.

Both rules at first excused only silences, and kept the passes of the same period. The history checker then saw a provider
that dropped 30% pass in an overloaded mesh. Now a read is void whatever it met. The table above predates that change.

Heartbeats stay at 2.5 s, which is a calculated 10.8 MB received in an hourly epoch at 300 auditors. Halving that would
double the time to notice a slow link, and would make a dead connection last 15 s, beyond the 10 s allowed after a partition.

## A job inside an auditor

Peak resident memory of a process on one core that runs one job:

| module | in the process | in a child, with a soft limit |
|---|---|---|
| endless recursion, 767 B | 173 MiB | 151 MiB |
| a Go program, 3 MB | 69 MiB | 70 MiB |
| a Go program, 7.9 MB | 152 MiB | 136 MiB |
| 1,000 locals across 1,000 branches, 10 KB | 124 MiB | 100 MiB |
| 2,000 across 2,000, 20 KB | 501 MiB, 12 s | 351 MiB |

The stack was the known worry, but compiling is the worse: it is quadratic, and one false claim has every auditor compile the
module. A counter of call depth would have fixed only the stack. So each re-run is now a child process with a limit on time
and memory. An auditor makes about ten an hour at full scale, so losing the cache of compiled modules costs little. The
child's memory is on top of the auditor's own, and it shares the core at equal priority.

## A dripping server held up the catalog

A turn lasted 10 minutes and doubled, and liars could earn all the first places by serving small files well. On a virtual
clock, 99 that drip made a 6 MB catalog take 8 minutes. A turn is now 5 s for each 16 MiB, and the order is shuffled after
the first slow server. The same download took 5.6 s in one run (`go test ./internal/access/remote -run HoldUp -v`).

## Against what the code relies on

| | checked | found |
|---|---|---|
| ECVRF | example 19 of RFC 9381, as other projects' tests quote it; the library's check of the key | matches |
| BLS | both suite names and a hash-to-curve vector of RFC 9380, likewise; subgroup checks in the library; the identity; proofs of possession on import | matches; keys are derived by plain HKDF, which no verifier can see |
| ZIP-215 | 36 pairs of small-order points, singly and batched | **the zero key of a provider that has none accepted anyone's signature**; refused now |
| Bao, BLAKE3 | the published vectors are already tests | nothing new |
| HTTP | ranges, 200 for a range, 416, validators, cache headers; from memory of the RFCs | **stock reads allowed compression**, and **weak or listed ETags did not match**; both fixed |
| S3 | single ranges, 403 against 404, ETag guards; by reading only | nothing |
| wazero | stack ceiling, compile cost, standard input | see above |
| sync and rename | the record log, publishing, the client's mark | **a new key's folder was not synced**; fixed, with no test |
| mmap | a file cut short while mapped, which faults as a bad sector does; all mappings are read-only, so a full disk cannot fault | **the process died of SIGBUS**, in the catalog and in proofs; now an error |
| IPv6 | which errors count as the auditor's own | **a provider could go unasked by pointing its name at IPv6**; now no answer |

A page that is evicted and goes bad after its node was checked can still end the process, as can one met while importing.

## Read, and left

- **Requests marked as catching up are answered before recovery.** They get only certified verdicts, and the client's own
  mark keeps it from going back. Anyone who sets the header can only get an older verdict, as from a stale mirror.
- **Writes in the daemon.** Every effect waits for the records before it, and records are dropped only for a published verdict.
- **Scoring.** No batch was found that makes it fail or panic, and a batch costs at most a step for each run. But every
  failure of a provider that fails with bad data and has a release is looked up: by calculation, 12 s for 8,000 of them.
- **If every provider is silent, none is failed.** Each auditor takes that for its own deafness, and rows become unverified.
  This has since been [repaired](../decisions/own-trouble.md).
