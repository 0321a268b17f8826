# What a challenge costs the daemon

> What a challenge costs the daemon, against its roofline.

*Continued in [daemon-speed](../decisions/daemon-speed.md), which reaches the target.*

## Problem

The target is 30 µs of processor for a cached chunk of a 160 MB item, and 2 reads of 24 KiB for a cold one. The first release had been timed only on
small items. With 12 items of 160 MB it took 179 to 185 µs, and 3 reads of 79 KiB on average.

`go test -tags e2e ./bench -run Daemon -large -v [-program OLD]` times the real daemon and verifies every answer. For a cold challenge it drops the
item and its tree file from the page cache, and counts the runs of pages that come back. Inodes stay cached. A disk that must fetch those too
makes two or more further reads. Unless noted, figures are three alternating runs on an idle AMD EPYC virtual machine.

## Roofline

From `go test -bench . ./daemoncost` in `experiments/`:

| part | µs | why no less |
|---|---|---|
| open, advise and close, for two files | 9 to 10 | the kernel's walk of the path; through `os.File` it is 14 to 15 |
| copy 16 KiB and one page of the tree | 4.4 to 4.9 | they come from memory, not from a cache |
| the siblings of 1, 2, 4 and 8 KiB | 7.2 to 7.5 | four passes, each a chain of 16 compressions. One pass over all 16 chunks takes 4.1 to 4.6, but the library keeps the chunks' hashes to itself. |
| the siblings in that page: 3 runs of 16 side by side, and 11 parents | 3 | |
| **a proof** | **24 to 25** | measured: 29 to 35 |
| a datagram in and one out | about 5 | half of a bare program's exchange on loopback |

So with this store the limit is about 30 µs, and the target leaves nothing for Go's scheduler, metrics or cold caches.

Verifying is 16 compressions for the chunk (1.2 µs) and 17 for the path (1.25 µs), each waiting for the last. `VerifyChunkProof` takes 2.8 to 2.9 µs,
and allocates nothing.

## Results

| | first release | now |
|---|---|---|
| cached, by datagram, 16 in flight | | **64 to 66 µs** |
| cached, by datagram, the daemon asleep between any two | | 106 to 127 µs |
| cached, on a new connection | 179 to 185 µs | 148 to 155 µs |
| cold | 2.95 reads of 79 KiB; at most 104 | **2 reads of 22 KiB; at most 24** |
| cold, the first since the daemon last held the item's top | the same | 3 reads of 30 KiB |
| a cached download | 1,180 to 1,270 MB/s | 800 to 940 MB/s |

The disk's target is met. The processor's is missed by a factor of two. In a profile the proof is 54% of the daemon, sending 19%, and Go's poller and
monitor threads 21%. The benchmark's items are links, which makes each open walk two paths. Downloads are slower because they are now verified as they
are sent, which is how the daemon learns of damage.

Each change by itself, as the least of 16 short runs of `BenchmarkCachedItem/chunk_proof` on a crowded machine:

| change | µs |
|---|---|
| bare descriptors, no readahead, siblings only | 65 |
| parents hashed 16 at a time, and without the library's copies | 51 |
| the top of the tree kept in memory | 43 |
| cached proofs left for the reader to verify | 36 |

Readahead was the whole of the wasted bytes: turning it off took a cold challenge from 77 to 28 KiB. The top saves the third read. It takes 6 kB for each item,
up to 64 MiB, and the daemon's check for lost copies loads it before any challenge does. A slice of one chunk is now built from the chunk's proof, so
ordinary reads gain too.

## What was not chosen

- **Files held open.** `BenchmarkHeldFiles` took 24 µs against 38, on the crowded machine. But challenges fall on items at random, so it helps only where
  every file fits in 20,000 descriptors, and there the daemon is nearly idle: 900 copies get 50 challenges a second in epochs of a minute, which is
  0.6% of a core. Held files also keep a disk from being unmounted, and go on passing audits after their folder has gone.
- **A stored hash for each chunk.** It would save the 7 µs of the group and most of the copying, and cost 3% of the disk, not 0.2%.
- **The path stored beside each page,** in a second tree format. It gives 2 reads with no memory, but stock servers' readers need the first format,
  so each item would have two tree files.
- **One read.** Hashes would have to lie among the item's bytes. Then data could not be served where it lies, or by a stock server.

## Wrong guesses

- The library copies a short input into a full buffer, so a buffer with room after it was expected to save microseconds. It saved nothing measurable.
  Nor did unrolling the reading of hashes.
- Blocks of 256 KiB were expected to replace the kernel's readahead for downloads. Reading and sending then took turns, and a download from disk fell from
  1,090 to 1,220 MB/s to 435 to 460. Two downloads at a time now keep readahead. On the crowded machine that gave 556 and 230 MB/s
  against 308 and 198. It has not been timed on an idle one.
