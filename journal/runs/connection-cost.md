# What a challenge on a new connection costs

The targets are 300 µs for an auditor's https challenge, and 60 µs for each side of a plain one. All three are missed.
[challenge-cost](../decisions/challenge-cost.md) and [daemon-speed](../decisions/daemon-speed.md) measured datagrams, which no longer exist.

Figures are processor time on loopback, on four cores of a crowded AMD EPYC virtual machine. Old and new ran side by side or in turn.

## https

The known figure of 800 µs was too low. Its test trusts the server's own certificate, so no chain is checked.
With an intermediate and an RSA-4096 root, checking the chain took half of the time or more. An auditor meets the same chain on every read.

So `fetch` remembers the chain that each server last passed with, until the first certificate in it expires.
Three runs of `GOMAXPROCS=1 go test -tags e2e ./bench -run Reader -v`:

| the server's keys; key exchange | before, µs | now |
|---|---|---|
| RSA-2048; X25519 | 1,050 to 1,240 | 576 to 679 |
| P-256 under P-384; X25519 | 1,480 to 1,940 | 544 to 582 |
| the same; X25519 with ML-KEM | 1,630 to 1,860 | 634 to 745 |
| plain http, which did not change | 130 to 135 | 128 to 130 |

**Timing.** A provider can time a handshake. If a remembered chain were quicker, a provider could choose a costly one and so find its frequent readers.
So a check that takes over 3 ms is not remembered, and a remembered one sleeps for as long as it took. Go rounds a short sleep to whole milliseconds,
which leaves an error of about half of one. A first check that was interrupted can add up to 3 ms. The median times of 300 first and second reads were:

| | first read, ms | second |
|---|---|---|
| RSA-2048; X25519 | 3.16 | 2.82 |
| P-256; X25519 | 2.59 | 2.55 |
| P-256; ML-KEM | 2.47 | 2.50 |

We expect readers' processors to differ by more than that, but did not measure it. Padding every check to one fixed time was rejected:
it would slow clients, and set new readers apart from released ones.

**Roofline.** Of 537 µs with P-256 and X25519, a profile gives 100 to two X25519 operations, 98 to making the ML-KEM key, 75 to the server's signature and 98 to system calls.
That is 371 µs before any parsing. Each way below it has a price that we refused:

| option | would save | why not |
|---|---|---|
| Offer no ML-KEM. | 98 µs or more | Clients would have to drop it too, and lose secrecy against a later quantum computer. |
| Use a key share again. | 150 µs | It links one reader's connections. |
| Session tickets. | about 90 µs | They link them too, and a client's first read has none. |

## Plain, at the daemon

Four runs of `go test -tags e2e ./bench -run Daemon -v`, which has 16 readers at once:

| | µs |
|---|---|
| before | 133, 128, 121, 118 |
| 16 reads at once may be answered from memory, in place of one | 119, 115, 105, 89 |
| **and a connection's goroutine grows its stack once, at its start** | **109, 108, 103, 92** |

The first change helps only when challenges overlap. Its price is that a hung disk can hold 16 requests outside its lanes, in place of one.
Before them, system calls were about 40% of the daemon's time, or 50 µs, and making and checking the proof about 14%.
So 60 µs would leave nothing for `net/http` and the scheduler. Only a hand-written server could come near, and we did not build one.

## Plain, at the auditor

Nothing changed. System calls are 61% of 112 µs, or 68 µs, which on loopback includes the provider's side of TCP. No other part is over about 5%:
allocating, the scheduler, verifying, parsing the answer. [The lean client](../decisions/challenge-path.md#the-race), with no goroutine, timer or parser, took 62 to 65 µs on an idle machine.

## On real machines

Profiles of ten auditors in a run of 300, with real network devices, give the same picture. System calls are 54% of a read. Of the whole, closing is 13%, connecting 12%, making the socket 6% and polling it 7%.
Outside the kernel, allocating is 15% and verifying 5%. Parsing the answer, with its second read and its allocations, is 10%.
With none of that parsing or allocating a read would still cost about three-quarters as much, by calculation, so we changed nothing.
