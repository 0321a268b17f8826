# Challenges go by datagram, and a secret sample does not

> With short epochs challenges went by datagram, and a secret sample did not. [That has ended](../bugs/auditing/reaching-providers.md).

## Problem

A one-minute epoch is 7,900 challenges a second on an auditor's one thread, and a challenge cost 130 µs. Hashing was 3.5 of
them. The rest was opening a connection, to a provider that this auditor will not ask again for 6 s.

## Roofline

For one 1 KiB chunk of a 160 MB item, which has 18 levels above it. Times are for one core of an AMD EPYC virtual machine.

| the auditor's step | least | now |
|---|---|---|
| draw an item from the catalog | 3 cache misses, each waiting for the last | about 2 µs, overlapped with its neighbours' |
| verify | 34 compressions, each waiting for the last: 2.8 µs | about 4 µs, on cold caches |
| system calls | 2, with the kernel's work about 5 µs | 2, or 3 for two pieces: about 8 µs. Entering the kernel is 1% of the process, so calls are not batched. |
| packets | 2, or 3 where the MTU is under 1,650 | the same, and 5 or more for one read in 24 |
| bytes received | 1,600 | 1,619, or 1,638 in pieces; about 2,300 for one read in 24 |
| the ordinary sample | 52 µs / 24 = 2.2 µs | about 7 µs, with the runtime's monitor thread that its calls wake |
| all the rest: tickets, batches, pings, timers, scoring | | about 6 µs |
| **total** | **about 11 µs** | **27 to 28 µs** |

[challenge-cost](challenge-cost.md) has since taken that to 22 or 23. The total is measured. Its parts are shares of a profile taken on a crowded machine, so they are rough. On loopback, sending
includes the provider's receiving. [daemon-cost](../runs/daemon-cost.md) has the provider's side: 2 disk reads, and about 30 µs.

## The race

`experiments/transports/race.sh`, as root. One thread asks 40,000 providers 7,900 times a second, some ten times as often as
others. 3% are dead and 2% take a second. They are the daemon's code in another process, behind a tunnel with a round trip of
100 ms. Every answer is verified. Three seeds each, on an idle machine; the columns give the range.

| way | MTU, loss | auditor, µs | providers, µs | packets | median, ms |
|---|---|---|---|---|---|
| a client's read: a goroutine and a connection each | 9,000 | 116 to 127 | 178 to 217 | 6.2 to 7.4 | 245 to 919 |
| | 1,500 | 117 to 130 | 184 to 221 | 8.1 to 9.2 | 246 to 757 |
| | 1,280, 2% | 122 to 132 | 193 to 226 | 8.3 to 9.3 | 267 to 710 |
| lean: a connection each, but no goroutine, timer or parser | 9,000 | 62 to 65 | 162 to 175 | 6.2 to 6.3 | 270 to 272 |
| | 1,500 | 63 to 68 | 165 to 183 | 8.2 to 8.3 | 276 to 284 |
| | 1,280, 2% | 66 to 70 | 176 to 191 | 8.3 to 8.4 | 280 to 287 |
| kept: lean, with 11,000 connections kept open | 9,000 | 57 to 62 | 161 to 171 | 5.2 to 5.3 | 254 to 259 |
| | 1,500 | 56 to 63 | 159 to 177 | 6.9 to 7.0 | 258 to 264 |
| | 1,280, 2% | 57, 686, 913 | 166 to 264 | 7.3 to 9.4 | 260 to 5,413 |
| **datagrams** | 9,000 | **15 to 18** | 63 to 75 | 2.1 | 112 to 115 |
| | 1,500 | **17 to 19** | 73 to 88 | 3.1 | 114 to 116 |
| | 1,280, 2% | **20 to 23** | 77 to 87 | 3.2 to 3.3 | 116 to 118 |

A process has 20,000 descriptors and silent providers may hold 8,192, so kept connections reach only a quarter of the
providers. Evicting does not help, since every provider is asked in turn. In two of three lossy runs the kept way fell behind
and never recovered; the cause was not traced. Under loss, each way blamed a live provider for at most 10 of 63,200 challenges
in its other runs, and datagrams for at most 1. The providers' column was measured before their proofs were made cheaper, and
about 30 µs of it is hashing.

The lean connection halves the cost, but 25 µs is out of its reach: the kernel alone takes twice that. It would save
2 to 4 µs a challenge on the sample below, for a second HTTP client. It stays in `experiments/`.

## In the product

`meshlab run scenarios/minute-rate.yaml`, one epoch, three seeds, on loopback. The first release ran at the same time on other
cores, with small items, since it has no large ones.

| | an auditor's whole process, µs a challenge | planned challenges made | bytes received for each |
|---|---|---|---|
| first release, small items | 126 to 128 | 96 to 98.5% | 3,000 |
| now, small items | 26.7 to 27.7 | 100% | 1,270 |
| **now, with items of 160 MB** | **27.3 to 28.3** | 100% | 1,390 |

The target of 25 µs is missed by a tenth. [Later work](challenge-cost.md) met it.

Each kind of provider, by `go test -tags e2e ./e2e -run EveryKindOfProvider -v -costs`: one cached item of 160 MB, at most 2,000
challenges a second, three runs. The cheapest path includes its sample. A provider's time includes its proxy. It is idle between
bursts, which costs both sides more than a steady rate does.

| provider | auditor, µs: ordinary | cheapest | provider, µs: ordinary | cheapest |
|---|---|---|---|---|
| daemon | 134 to 171 | 30 to 34 | 212 to 314 | 84 to 126 |
| daemon without UDP | 131 to 161 | 142 to 143 | 206 to 224 | 212 to 226 |
| daemon behind nginx with https, no UDP | 780 to 834 | 140 to 149 | 1,660 to 1,828 | 474 to 510 |
| nginx | 205 to 238 | 232 to 239 | 130 to 146 | 130 to 138 |
| nginx with https | 815 to 894 | 202 to 230 | 1,276 to 1,336 | 212 to 240 |
| S3 (SeaweedFS) | 270 to 291 | 257 to 294 | 2,226 to 2,318 | 1,986 to 2,230 |

The target of 100 µs for https is missed over connections: the sample's handshakes alone are 33 µs. It also holds for only 6,000
providers. An https daemon whose UDP port is open should cost about 60 µs, which was not timed. Plain http keeps no
connections, since a request that finds one closed must be sent again, and that hides a provider that drops by closing.

## What a datagram must not lose

**A retransmission must not hide a dropped request.** TCP resends packets, and never requests. Resending a datagram blindly
would turn a provider that drops 12% into one that drops 1.4%. Never resending would charge 2% packet loss as 4 to 6%
failures. So a request has a tag, and a daemon that is still working on that tag says so instead of starting again. After that
the reader only waits. A provider that drops at the level of packets is hidden, as it always was by TCP, until the sample
finds that it drops connections too.

**A path that does not work must cost nothing.** After two or three silent tries the same read is made over a connection, and a late
datagram still counts. At first that got only the rest of the time to answer, which fails a provider that is slow and has
UDP blocked, at every auditor at once. Reporting such a timeout as not asked would excuse each auditor's first failure. So
a provider whose datagrams have not been working gets the whole time on the connection. [overload](overload.md) has the
times for one whose datagrams stop suddenly.

**No amplification.** Padding the request to the answer's size would double the bytes, and cannot fit 1,280. A cookie costs
one round trip for each pair of auditor and provider, and then rides on every answer.

**Fragments.** A proof of 1,600 bytes is one datagram where the route allows, and otherwise two. The daemon forbids
fragments and lets its kernel say which. A path that swallows long packets in silence costs one resend in 65 reads.

## The first design collapsed

16 auditors ran at the full rate against 36 one-core provider machines, with round trips of 80 to 200 ms. Half of those machines
held, 70 to 85% busy. The others never recovered from the first slot, and 19,000 good providers failed. That slot took two
exchanges for each challenge, because of cookies. Datagrams that were lost became connections, at five times the cost. Each
miss rested the provider's datagrams, and each failed provider got only ordinary reads, so the load could only rise. Auditors
ended with 24% ordinary reads. The same had shown on one crowded machine, and was put down to the crowding.

Falling back is right for one provider, and wrong for many at once. The first cure, which [a debt](overload.md) has since replaced but for the greeting, was:

- daemons are greeted before the first epoch, at less than the rate of auditing;
- one that has answered has credit for two misses, and only 256 connections at once stand in for those with credit;
- datagrams rest only when a connection did better;
- failing keeps a provider on the ordinary path only if it was suspect.

That is no cure for a machine that is simply full. In two later runs at 2,650 challenges a second for each provider machine, the
median one was 75 to 80% busy, and 12 and then 5 of 39 fell behind and stayed there. Their providers failed. Only more or faster
machines help then.

## Suspicion

A provider could serve datagrams and refuse connections. So a secret sample of challenges are ordinary reads. A provider that
refuses 15% of a sample of 1 in 24 fails only 0.6% of all, which is less than an honest flaky one. The sample cannot fail it;
it can only move the provider to the ordinary path, where the usual rules do. Scoring is unchanged.

- *Each auditor alone* does not work: it takes one sample in 24 slots.
- *Reading samples off the batches* needs no new field if the seed picks them, but dead providers and slanderers drown them.
- *Confirming with a burst of reads* tells the provider when to behave.
- **Rationed reports in the batch** were chosen.

Reports over 12 slots are Poisson, with 99 liars hiding the cheat, and all 300 auditors reporting a provider that drops 1%:

| sample | reports needed | a cheat escapes two epochs | droppers on the ordinary path |
|---|---|---|---|
| 1 in 32 | 4 | 0.4% | 12% |
| 1 in 32 | 5 | 1.2% | 3.5% |
| 1 in 24 | 4 | 0.02% | 23% |
| **1 in 24** | **5** | **0.09%** | **10%** |

Those are calculated. `TestRefusingOrdinaryReadsFailsWithinTwoEpochs…` simulates the chosen row with 200 cheats, 8,000
droppers, and 99 liars who spend their whole ration in gangs of five. All 200 cheats fail in the second epoch. 2.5% of the
droppers are suspect at a time, and the liars keep 7% of all providers so. The ration also limits honest auditors: if
thousands of providers began to cheat at once, they would be found some hundreds an epoch.

A report first cost its provider's runs for one auditor. With four auditors that was the whole ration, and `scenarios/paths.yaml`
saw a cheat pass its second epoch. It now costs by the provider's runs from the whole mesh.

An hourly epoch is 132 challenges a second, under 2% of a core. There every read stays ordinary, since a cheat would
otherwise last two hours in place of one.
