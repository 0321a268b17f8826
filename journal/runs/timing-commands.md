# Timing every command

> Every command is timed on fresh inputs, and the worst gaps were closed first.

## Problem

Each part had its own benchmarks, on inputs that its author chose, and none ran the real commands at scale. `bench/` now
does, with a new random seed each time, and checks every answer.

    go test -tags e2e ./bench -v -timeout 1h -large    # -program times another build

The figures here are single runs on a 32-thread AMD EPYC machine at a load of 90 to 300 from other work. So we compared
processor time, memory and counts of requests, not the clock. [performance.md](../../docs/reference/performance.md) has the current ones.

## The worst gaps, in order

| | before | after |
|---|---|---|
| `explain PROVIDER ITEM`, no catalog on disk | 28.5 s of CPU, and the whole catalog downloaded | 0.8 s, without the last check |
| the same with the catalog, for the largest provider | 10.6 s | 0.9 s |
| an item from a mirror 50 ms away, the first | 1.72 s, 33 requests | 0.67 s, 16 |
| the same, later ones | 1.65 s, 31 requests | 0.26 s, 6 |
| `archive import`, a million tiny files | 935 MB | 465 MB |
| importing a thousandth of them again | 555 MB | 57 MB |
| `archive place --dry-run` of them all | 1,853 MB | 1,493 MB |

Cold proofs are in [serving-proofs.md](../decisions/serving-proofs.md).

### `explain` and the catalog

A challenge names a position in its provider's order of items, and only the whole catalog gives that order.

| option | |
|---|---|
| an auditor tells the client the item's position | small, but it would be the one unproved statement in an explanation |
| commit to each provider's order in the catalog's root | a second tree over 36 million copies, paid for by every change |
| **leave the last check out of a large catalog's explanation, and say how to get it** | chosen; the other two were not built |

This avoids the cost and does not remove it. Whether the copy is lost or suspect, and since when, needs no catalog.

Nobody had guessed the second row. The search drew all of a provider's challenges again, a million for the largest, with two
catalog reads each. Now two binary searches find the item's position, and each lot is compared with that as a number.

### Mirrors

Of the 31 requests, 7 walk the catalog, and most of the rest were three binary searches for rows whose keys are their own
indexes. The client now goes straight to those, fetches the rows side by side, and keeps what it has read of the last mirror
that gave a valid proof. One invalid proof drops all of it, or a false block could spoil every later question.

### The manifest

`place` loaded the whole manifest, a second map of it, and a task for every item. It now works in rounds of 250,000 items
and streams the manifest for each. That gained far less than we expected in a dry run, whose report still holds every copy
and then prints it. `import` merges into the manifest, so its memory followed the folder that it was given.
[millions-of-files](../decisions/millions-of-files.md) removes both.

### One large item

`provider hash` of 10 GB once took 27 s and `get` 35 s. On 1.5 GB, two runs each at a load of about 130, the disk is the limit:

| | from the disk | from the page cache |
|---|---|---|
| `dd` to `/dev/null` | 3.0, 4.4 s | 0.2, 0.3 s |
| `provider hash` | 1.2, 1.8 s | 0.6, 0.6 s |
| `get` to `/dev/null` | 1.4, 1.7 s | 1.4, 1.7 s |

`dd` went first, and probably warmed the host's cache. Cold runs in `bench` took 3.1 to 5.5 s to hash and 3.8 to 4.0 s to get. `get -o` took
20 to 55 s on the busy disk, with 3 to 7 s of CPU. Into a pipe it takes 3.3 s. Writing 256 KiB at a time there saved about a tenth of
the CPU and no clear time, so we took that out again.

## Timing them again

The figures from `38ffeb3` were repeated on three threads of the shared machine. The last two columns ran the same program.

| time (CPU) | `38ffeb3` | `90e404c` | `bfcf5a1` | `bfcf5a1` |
|---|---|---|---|---|
| `archive inventory`, 36 million rows | 86 s | 64 (62) s | 62 (65) s | 75 (79) s |
| `archive place`, 150,000 copies | 80 s | 56 (23) s | 56 (26) s | 72 (30) s |
| `repair`, about 25,000 copies | 10.8 s | 8.7 (4.1) s | 10.1 (4.7) s | 14.2 (5.7) s |
| `provider hash`, 10 GB | 27 s | 25 (26) s | 28 (30) s | 33 (35) s |
| `job run`, median | 26 ms | 13 ms | 15 (13) ms | 26 (23) ms |
| `explain` of a copy at the largest provider | 0.99 s | **2.2** (2.0) s | 0.65 to 1.4 s | 0.83 to 1.9 s |

We had taken processor time to be safe from neighbours. It is not: one program took up to 1.8 times as much in another run. So
the slower `repair` and `hash` in the last column show no change in the code, and a change of a fifth would not show at all.

`explain` did look like a regression, and our first suspect was the new coding of ended runs. But the benchmark timed one random item, and
the command goes back epoch by epoch until it finds a check of it. At `ff967da`, seven items that needed one epoch took 0.62 to 0.75 s,
and one that needed three took 2.3 s. The benchmark now times eight, and prints the epochs searched.

## What we left

A provider daemon's challenge cost 155 µs in a profile on one core: half in system calls (accept, two opens, reads, write,
three closes) and a fifth in hashing the 16 KiB group. No single part is worth a cache of open files, which would have to
notice repairs and deletions. A provider of median size gets 10 challenges a second in 5-minute epochs.
