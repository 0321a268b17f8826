# Batches are mapped from files over the heap

> Batches and the last table are mapped from files over the heap.

*The figures are superseded by [tenfold](../runs/tenfold.md), and the design by [files that are not mapped](../bugs/auditors/values-fill-memory.md).*

## Problem

[By their limits](limits.md), 99 liars could make an auditor hold 43 MB of batches, 42 MB for proposals that might be invalid, and 43 MB more for *each* valid value that names other versions of their batches.
An auditor must serve every value that it has held, so no limit on bytes can refuse those. They have to be on disk.

## Options

| | |
|---|---|
| keep IDs, and read a batch from the log when it is needed | Serving, uniting and scoring would each need I/O, and the protocol code has none. |
| map files, and unmap them when the epoch is final | Batches are sliced and shared by auditing, drafts and computations. One slice that outlived its epoch would crash the auditor. |
| **copy batches into chunks of the heap, and map a file over each full chunk** | Chosen. The collector still tracks every slice, and a finalizer puts plain memory back before the addresses are reused. |

The protocol has one hook for it, and sees ordinary slices. A replayed log goes the same way. The last verdict's table did too, as the figures below assume, until [a fault in its file](../bugs/auditors/mapped-file-sigbus.md) ended an auditor. The price is a second write of each batch, and 80 lines that depend on Linux and on a heap that does not move.
The runtime still counts those bytes, so the collector's pace leaves them out; a `GOMEMLIMIT` would not.

## Results

Peak resident memory apart from mapped files, on the [stand-in](../runs/close-beside-challenges.md), three epochs a run.

| MB | bad day | liars at their limits |
|---|---|---|
| before | 230 to 262 | |
| less garbage, less kept for each job, and 24 MiB of room for the collector instead of 32 | 208 to 232 | 224, 243, **312** |
| and batches and the table in files | **178 to 196** | 184, 196, **255** |

At their limits, all 99 fill their batches. In the third epoch they also read nothing, ask for batches, seal the longest listings, and keep the longest junk on its way. The stand-in does not offer values with other versions.
Each of those now costs 7 MB, by arithmetic: its decoded batches and its listings. Agreement seeks at most 15 in a round, and no more once one is common. That bounds a round, and an epoch only as far as its rounds are bounded.

What is left on the bad day is spread thin. Of 105 MB live, the draft has 15, jobs 8, the new table 8, the router 11, a slot's marks 7, TLS 6, decoded batches 6 and the catalog's providers 5.
Garbage, stacks and the allocator's gaps add 80.

## What the first version got wrong

- It mapped the file straight over the chunk. Linux removes the old pages *before* a file system can refuse, as FUSE with direct I/O does, so the auditor crashed. It now maps elsewhere and moves the mapping.
- It did not sync the file. A page that failed to reach the disk could have come back as other bytes.
- It copied every message that looked like a batch, so junk and repeats took up to 1.4 GB of disk in an hourly epoch.
