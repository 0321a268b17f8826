# Copy-on-write trees in immutable files for the catalog

> The catalog is copy-on-write trees in immutable files.

## Problem

The catalog has 40,000 providers, 12 million items and 36 million copies, and several demands pull in different ways:

- A challenge needs "the k-th item, or the item at byte x, of this provider" in microseconds. The largest provider has
  about a thousand times the median.
- Several versions are in use at once, and 90 days of them must stay readable.
- A change must cost in proportion to its size, and its root must not depend on how a node has compacted its files.
- A static web server must be enough for item proofs, so the authenticated part has to be plain, immutable files.
- An import has 2 minutes and 2 GB on one core, and a running auditor has 200 MB besides what it maps.

## Options

All figures are for that catalog on one core (`GOMAXPROCS=1`) of an AMD EPYC virtual machine that was busy with other
work (load 20 to 150 on 32 cores), with a warm page cache. Each is a single run.

| | import | size | k-th copy | moving one copy |
|---|---|---|---|---|
| bbolt v1.5.1, without hashes or versions | 177 s, 1.3 GB of heap | 3,580 MB | 59 µs; 6.9 ms at the largest provider | not measured |
| files written whole for every version | 20 s | 900 MB a version | 3.5 µs | 16 s, 914 MB |
| **the same files, with copy-on-write changes** | 20 s, 121 MB of heap, 720 MB resident | 900 MB, plus changes | 3.5 µs | 3.9 ms, 16 KB |

The first row is `go run ./catalogbolt -items 12000000` in `experiments/`. bbolt's pages have no counts, so it walks to the
k-th entry. It also changes its file in place, which rules out mirrors and hard links. The second row is the shipped code
when it writes a version whole, timed on a change of 300,000 moves.

A base file with an overlay of recent changes was not built. Selecting the k-th entry across layers with deletions is a
second algorithm, reads slow down as layers pile up, and a mirror would need the overlay in a provable form too. With
copy-on-write, the builder for a whole version and the editor of a path are the same few functions.

## Design, and what each part bought

- **The hash is a crit-bit tree, and the storage is not.** The root depends only on the set of records
  (`TestRootDoesNotDependOnHistoryOrCompaction`). An absence proof is just the path to another leaf. Storing 16-way nodes
  over buckets of up to 32 records makes the trees 627 MB against 577 MB for the bare records, and a proof from a mirror
  takes 7 reads and 12.5 KB. A sorted Merkle list was rejected because one insertion shifts every later leaf.
- **A provider's index points at item records and does not repeat IDs.** It takes 273 MB, or 7.6 bytes a copy. The IDs
  alone would be 1,152 MB. This works because a superseded record stays in its file until the generation ends.
- **A generation ends by a rule on the chain alone,** so every auditor has the same bytes and a mirror can take files
  from any of them. Pruning is deleting whole generations.
- **Every node has a CRC-32C.** A flipped bit in an ID would otherwise make an honest auditor accuse a good provider.
- **The signed header names the resulting roots.** An auditor whose code or disk disagrees refuses the change at once,
  and does not find out at a verdict.
- **A change carries whole records, not operations.** Add, move, release and "done" are one thing to validate and to
  describe, and the body has the same encoding as the leaves.

## Measurements

`go test ./internal/archive/catalog -run xxx -bench NAME -items 12000000 -keep DIR`, with `GOMAXPROCS=1`:

| `Read` | fresh | after 4,000 changes of 10 moves |
|---|---|---|
| holdings of a provider | 90 ns | 158 ns |
| k-th copy; copy at a byte | 3.5 µs; 3.3 µs | 4.0 µs; 3.8 µs |
| look an item up | 2.3 µs | 2.5 µs |
| build a proof (871 bytes); verify it | 19 µs; 4.1 µs | 20 µs; 4.2 µs |

| `Change`, in copies moved | 1 | 100 | 10,000 | 150,000 | 300,000 (written whole) |
|---|---|---|---|---|---|
| time, with syncs | 3.9 ms | 21 ms | 0.68 s | 9.6 s | 16 s |
| written | 16 KB | 0.9 MB | 32 MB | 244 MB | 914 MB |

`Open` takes 11 ms and 7 MB, nearly all for the providers, which versions then share. `ScanItems` takes 1.5 s. With the
signed change, a fresh store has 1,477 MB. After 4,100 changes of two moves and a prune it had 1,478 MB; just before the
prune, with two generations, 2,486 MB.

## Wrong guesses

- To bound memory, the first index builder scanned the items once for each group of providers. A scan was guessed at
  0.3 s and took nearly 2, so 25 of the import's 44 s went there, and the cost grew with the square of the catalog. One scan
  that spills to temporary files brought the import to 20 s with the same memory.
- Growing the list of providers by appending made opening a version take 38 ms and allocate 24 MB.

## Limits

- The `Change` benchmark peaked at 2.4 GB resident, of which 167 MB was heap. The rest is old and new files, mapped, which
  the kernel can drop.
- A whole write needs about 1 GB of temporary disk besides the new files.
- The change that ends a generation costs a whole write, however small it is. At worst that is once in 4,096 small changes.
- Signed changes are never pruned, and a new auditor replays them all. A signed snapshot would fix that once chains are long.
- A change to any provider's record also costs a pass over the list of providers, to check that names differ.
