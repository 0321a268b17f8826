# Halving what a challenge costs the daemon

> Fewer wake-ups and less hashing halve a cached challenge, and a repeated download is not verified again.

## Problem

A cached chunk of a 160 MB item cost 64 to 66 µs by datagram, against a target and [a roofline](../runs/daemon-cost.md) of 30. Downloads had slowed when the
daemon began to verify them.

Figures are from `go test -tags e2e ./bench -run Daemon -large -v`, on three cores of a crowded AMD EPYC virtual machine, with every answer verified.
They are medians of three alternating runs, with the range. Flat out, a profile gave:

| part | share |
|---|---|
| opening, reading and hashing the tree file | about a quarter |
| Go's poller: a second thread, woken for each datagram in, and by each one out as its buffer was freed | 22% |
| hashing the group, in four passes | 16% |
| opening and reading the item | about a fifth |
| sending, apart from that waking | 10% |

That hid the larger cost. At the rates that providers really get, the daemon sleeps between requests, and half of its time went on waking:
the thread that polls, the runtime's monitor thread twice, and caches that had gone cold.

## Changes

| µs a challenge | flat out | 8,000 a second | 1,000 a second | 50 a second |
|---|---|---|---|---|
| before | 59 (58 to 71) | 74 (72 to 94) | 159 (154 to 170) | 355 (354 to 421) |
| **now** | **29** (27 to 34) | **39** (38 to 40) | **97** (86 to 102) | 388 (376 to 389) |
| now, but with the socket always in the poller | 35 (34 to 36) | 55 (55 to 57) | | |
| that, and no naps | 36 (34 to 37) | 59 (55 to 65) | 140 (127 to 148) | 371 (346 to 373) |
| now, but with no pages kept | 40 (37 to 41) | 49 (49 to 50) | | |
| now, but hashing in four passes | 33 (32 to 33) | 41 (40 to 41) | | |

Arrivals are random. In epochs of a minute, 1,800 copies get 50 a second, which is 2% of a core either way. A cold challenge still takes 2 reads of 22 KiB.

- **The socket leaves the poller, and the server naps,** above 200 requests a second. A nap is at most 10 ms, or 64 requests. Neither helps much alone:
  in the poller each arrival wakes a thread, nap or not. Auditors have seconds, and nobody else sends datagrams.
- **Pages of the tree are kept,** verified and with their upper levels hashed: 4 kB for each MiB of item, up to 32 MiB. Only a challenge whose bytes were
  in memory adds one. This helps a store of which up to 8 GB is cached, and no larger one. The item itself is still opened and read each time, so one
  that is deleted, cut or changed fails at once. If another read finds the tree file wrong, the item's pages are dropped.
- **The group is hashed in one pass.** The library does that, but exports only the root, so the daemon reaches its function with `go:linkname`.
  That ties it to the pinned version; a test compares every proof with the item's ID. It gained 6 µs in one series and 4 in another.
- **A challenge on a connection goes the same way** when memory has it: 135 µs (130 to 135), against 159 (155 to 162) without, and 177 (162 to 179) in
  the first release. The rest is TCP and `net/http`.

What is left flat out is about 6 µs to open and close the item, 4 to copy the group, 4 to hash it and 6 to send.

## Downloads

| cached, 1.9 GB, with the reader taking 128 KiB at a time | MB/s | daemon, ms a GB | runs |
|---|---|---|---|
| first release, which verifies nothing | 1,770 (1,460 to 2,040) | 556 | 5 |
| verifying all | 1,150 (820 to 1,340) | 743 | 5 |
| the same, sending 256 KiB at a time | 1,140 (1,110 to 1,270) | 783 | 7 |
| the same, sending on a second goroutine in blocks of 256 KiB | 1,180 (1,140 to 1,320) | 823 | 7 |
| in blocks of 2 MiB | 1,450 (1,280 to 1,760) | 933 | 7 |
| **not verifying what was verified in the last 10 minutes:** the first time | 1,200 (890 to 1,300) | 720 | 5 |
| **and again** | **1,870** (1,190 to 2,240) | **492** | 5 |

The daemon verifies to learn of damage; readers protect themselves. Bytes are cached because they were just read, and a first read waits for the disk
anyway. A write or a replacement changes the file's stamp, and is met by the next download. Rot that changes no stamp is met up to 10 minutes later.
Small reads on a connection are always verified. The second goroutine is in `experiments/daemoncost`.

The reader took each group with a system call of its own, and was as slow as the daemon. Its buffer alone took the first release's daemon from about 1,330 MB/s to 1,540.

`get` of 400 MiB from three holders takes 0.35 s (0.32 to 0.43), against 0.40 (0.35 to 0.44) before and 0.39 (0.29 to 0.51) in the first release.
From one holder it takes 0.41 to 0.49 s against 0.34 to 0.35. That gap is the client's: the first release's `get` takes 0.33 s from today's daemon. Today's copies
each byte into a piece, so that [holders can race](reading-from-several.md).

## Wrong guesses

- The socket first joined the poller for each wait alone. At 1,000 a second that cost 214 µs against 162, so it now stays there while requests are few.
- A second goroutine was expected to hide the hashing. Waking it takes about as long as filling a small block.
- The uplink's window was suspected of slowing downloads on loopback. Turning it off changed nothing measurable.
- Room after the group's buffer, tried again to spare the library a copy, again gained nothing.

## Not tried

Sending in batches would save only the entry to the system call. Raw system calls would let the monitor thread sleep, but one that hung on a disk would
stop the collector, and so the whole daemon.
