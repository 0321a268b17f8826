# Tree files hold every sixth level, not a Bao outboard

## Problem

A provider must prove any range of an item without reading the item or its whole tree. The Bao library's `ExtractSlice`
reads the whole outboard on every call, which is 42 MB for a 10 GiB item. A stock server makes it harder: the reader fetches
the tree's nodes itself, S3 takes one range a request, and all the round trips must fit in the 5 s to answer.

## Options

Requests and bytes for the tree alone, averaged over 1,000 random challenges, with reads within 2 KiB of each other joined
(`go run ./trees` in `experiments/`). Both use 16 KiB groups.

| item | Bao outboard, with seeking | every sixth level |
|---|---|---|
| 1 MiB | 1.0 requests, 2.2 KB | 1.0 requests, 2.0 KB |
| 160 MiB | 4.5 requests, 2.7 KB | 2.2 requests, 4.8 KB |
| 10 GiB | 7.6 requests, 3.0 KB | 3.2 requests, 6.9 KB |
| file for 10 GiB | 41.9 MB | 21.3 MB |

Several ranges in one request would make the outboard one request on nginx. It needs a second path for S3 and a way to tell
them apart, so it was not built.

## Choice

Every sixth level. At a 200 ms round trip it saves 0.9 s of the 5 s on a large item, and the file is half the size. Any range,
however long, needs one run of each level, so one function (`content.Remote`) serves challenges and whole reads, from stock
servers and from the daemon's own bucket. The costs are 4 KB more for a challenge on a large item, 62 parent hashes for each
page read, and a format of our own on disk. On the wire a daemon still sends standard Bao slices, and the tests compare them
with the published vectors and with the library.

## Leaves on the wire

Challenges use 1 KiB chunks, so a 1 KiB challenge does not cost 16 KiB. The daemon must then hash the group that it reads.
Using those slices for everything was the first plan. `go test -bench Slice -cpu 1 ./internal/challenge/content`, on a 160 MiB item in
memory and a shared AMD EPYC machine, ruled it out:

| | |
|---|---|
| whole item in 1 KiB chunks | 262 MB/s, and 6% more bytes |
| whole item in 16 KiB groups | 6,667 MB/s |
| writing a 4 KiB slice; verifying it | 52 µs; 13 µs |

So reads over 16 KiB ask for groups. A provider could already tell them from challenges by their length.

A 10 GB file in the page cache took 3.8 s to hash (`provider hash`) and 7.6 s to read back verified over loopback
(`provider check --full`), with the machine's load above 100 on 32 cores. The daemon's peak memory was 23 MB. 200 random 4 KiB
reads with `curl` took 1.0 ms in the median. A cold disk was not measured.

## Wrong guesses

- Writing a slice was expected to take about 15 µs. Hashing one chunk is a chain of 16 dependent compressions however wide
  the processor is, and the writer hashes both halves at each level inside a group. Filling parents in afterwards would save
  about four of ten such calls. It was left, since the connection costs the provider several times as much.
- `hash --copy` first used S3's server-side copy, guarded by the source's ETag. SeaweedFS 4.18 refused that precondition for an
  object uploaded in parts, though it accepts the same ETag on a read. The copy now goes through the ordinary verified upload.
