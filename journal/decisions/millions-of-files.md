# Importing and placing millions of files

> Import merges two sorted streams, and small uploads go 64 at a time.

## Problem

`archive import` held every file of its folder, and a dry run of `archive place` every copy, so neither could handle 12 million
items in 2 GB. And `place` made only about 1,900 copies a second.

## Memory

Peak memory without mapped files, and processor time. Single runs of the real commands on an AMD EPYC machine at a load of 80 or more,
with tiny files, 1,000 to a directory:

| | 250,000 files | a million | 12 million |
|---|---|---|---|
| `import`, before | 134 MB | 422 MB, 51 s | |
| `import`, now | 22 MB | 25 MB, 46 s | |
| `import` with all in the manifest, before | | 749 MB, 35 s | |
| `import` with all in the manifest, now | | 20 MB, 21 s | 47 MB, 306 s |
| `place --dry-run`, before | 485 MB | 1,493 MB, 56 s | |
| `place --dry-run`, now | 241 MB | 340 MB, 28 s | 374 MB, 488 s |
| `files --json`, before and now | | 975 MB, 9 MB | |

`go test -tags e2e ./bench -v -run ManyFiles -large` repeats the million. The 12 million were hard links, 10,000 to a directory, with a
made-up manifest that gave each its own ID. So that import walked, merged, sorted and signed 12 million new items, but hashed nothing.
We did not upload 36 million copies. One of the 600 changes that would list them takes about 0.8 s and 25 MB at that size.

**Import** is now a merge of two sorted streams, the folder and the old manifest. `filepath.WalkDir` does not give the manifest's
order, since it puts `a/b` before `a.txt`. Sorting a directory's names with a slash after each subfolder does, and holds only names.
New items go through the inventory's sorter. For a million files the manifest and the change are byte for byte what they were.

**The dry run** kept every copy for its report, and aligning the columns then kept every line. It now prints as it goes.

**Each round** of 250,000 items needs their paths, from a manifest that is in another order:

| option | |
|---|---|
| decode the manifest in each round, as before | 48 passes over 2 GB of JSON |
| sort it by ID once, and join | linear, but `repair` works worst first, so it needs a second way; not built |
| an index in memory | 100 to 200 MB more, and waste for a small repair; not built |
| **find the ID in each line, and decode only the wanted ones** | chosen |

This is still quadratic. Twelve times the million's time would be 336 s, so it costs about 150 s at full scale, beside days of uploads.

**`move` and `repair`** still held every item that they would work on. Scanning the catalog again for each round, as `place` did,
does not suit `repair`: a partly repaired item changes its rank, and would be met twice. So all three scan once, into a backlog
of IDs on disk with one list for each rank. Peak heap and time of a dry run of every item, in single runs on three cores:

| | a million items, before | now | 4 million, before | now |
|---|---|---|---|---|
| `move` | 561 MB, 4.5 s | 189 MB, 5.8 s | 1,925 MB, 20.3 s | 219 MB, 22.9 s |
| `repair` | 699 MB, 2.4 s | 191 MB, 2.9 s | 2,969 MB, 9.7 s | 227 MB, 8.2 s |
| `place` | 310 MB, 2.7 s | 201 MB, 3.0 s | 327 MB, 9.8 s | 216 MB, 9.0 s |

These catalogs came from an inventory, so there was no manifest. `release`, `done` and `repair list` still hold their items.

## Why `place` was slow

Only eight uploads ran at once, and each small one waits for a round trip and for two to four
syncs. The obvious cure failed badly: with `--parallel 32`, providers refused their 17th upload, three refusals in a row struck a
provider out, and 661 of 15,000 copies were made. Now a provider is never sent more than eight at once, and the default is eight
large items or 64 small ones, with as many connections kept open in place of eight.

| six real providers, files of a median 3 KB | before | now |
|---|---|---|
| 3,000 copies, through a proxy that adds 50 ms | 24.0 s | 6.6 s |
| 15,000 copies on loopback | 8.4, 12.9 s | 6.2, and 9.5 s under a profiler |
| the archive's CPU for those | 11 s | 5 s |

On loopback the providers' shared disk is now the limit: they spend 1.6 ms a copy in the kernel, and the largest parts are creating and
syncing files. An acknowledged copy must be on disk, so the syncs stay.

At first eight small items counted as one under an explicit `--parallel` too. The test of an interrupted `place` failed, rightly:
who asks for one at a time should get it.
