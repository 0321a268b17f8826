# Serving proofs

> Proofs are built from the mapped file, with nothing decoded ahead.

## Problem

The target is 20,000 proofs a second from one core, for hot keys and cold, with the slowest 1% under 10 ms. Auditors
have 200 MB for everything, and any of 2,160 epochs may be asked about.

## Design

A proof is built from an `io.ReaderAt`. An auditor maps the table's file, and a client of a static mirror runs the same
code over `Range` requests. Nothing is decoded ahead, so an old epoch costs one `mmap` and no memory of its own. Plain
reads would have been simpler, but a proof makes about forty: 38 µs against 14.

## Figures

A benchmark that is now `go test -tags e2e ./bench -run Verdicts -large`: 300 auditors, 40,000 providers, 12 million items, generated
outcomes. The server is a process of its own with `GOMAXPROCS=1`, asked over 16 loopback connections. The machine (AMD
EPYC, 32 threads) had a load of 30 to 60 from other work, which inflates all of these, and the tails most. Single runs.

| proofs per second of the server's CPU | no cache | **last 1,024 remembered** | slowest 1% | bytes: median, most |
|---|---|---|---|---|
| one row, hot | 24,100 | 50,500 | 1.3 ms | 648 |
| one row, cold | 21,800 | 20,700 | 2.7 ms | 648, 663 |
| item with 3 holders, hot | 9,100 | 41,800 | 3.5 ms | 2,517 |
| item with 3 holders, cold | 9,000 | 8,400 | 26 ms | 2,573, 2,750 |
| the same with 30,000 copies in doubt | 7,200 | 7,200 | 7.9 ms | 3,153, 3,515 |

The first version had no cache, on the guess that hashing a page would vanish beside HTTP. That holds for one row, but an
item is four or five proofs in one.

**Cold items miss the target, at about 8,000 a second.** In a profile of that case, the three rows take 34%, the catalog's
proof and reading the holders from it 21%, socket calls 23%, and the rest of `net/http` and collection 22%. A hot item
shows that HTTP alone needs 24 µs of the 50 allowed, so building would have to shrink from about 70 µs to 26. Pages of 4
rows would save some 25 of those, at a cost to every table (see [verdict-format.md](verdict-format.md)), and the
catalog would have to store more of its trie too. Neither was done: 300 auditors together already serve over 2 million
a second.

## What a client pays

One core, same run, over loopback:

| | |
|---|---|
| first verdict, from the genesis, with 201 BLS keys to decode | 26 ms |
| an item's holders from an auditor | 0.3 ms |
| the same from a static mirror | 7 ms, in 31 requests |
| the whole table, 6.1 MB | 49 ms |
| `explain`: 6.9 MB of inputs, every signature checked | 0.5 s |
| `verify` of 135 million observations and 21,000 jobs, catalog on disk | 1.7 s (1.4 s in another run) |

The 31 requests followed one another. [timing-commands.md](../runs/timing-commands.md) says how they became 6.

## Later: cold items without a new format

We had thought that only smaller pages could spare the hashing. But the hashes inside all of a table's pages are 2.4 MB, and
those in the catalog's top four levels 2.2 MB, so the server now remembers both. It also finds a provider's row by its number,
and no longer verifies its own catalog proof to learn the holders. Single runs on a loaded machine, a CPU second:

| | before | after |
|---|---|---|
| a hot item, which did not change | 25,700 | 23,200 |
| cold rows | 14,300 | 18,900 |
| cold items | 6,900 | 10,800 |
| the same with 30,000 copies in doubt | 5,300 | 9,000 |

We expected about 19,000. SHA-256 fell from 23% of the profile to 9%, and what is left is spread over cache misses and HTTP.
The target is still missed.

## Later still: no garbage

We had put what was left down to cache misses. A count of allocations showed 120 of them, and 16 KB, for each cold item. Most came
from one function value, through which every step of a Merkle path escaped to the heap. And the sections of one table
evicted each other's remembered pages, which is why copies in doubt cost so much. Proofs are now appended to one reused
buffer, pages are numbered in one sequence, and a proof is remembered only when it is asked for twice. Building fell from 47 µs
to 26 µs, and from 73 µs to 25 µs with copies in doubt.

`experiments/bareproofs` then put the same handler behind a loop on a bare socket, with no limits or checks, as a ceiling for any
other HTTP server. The benchmark's full-size mesh, a CPU second, on a machine with a load of 50 to 500 from other work:

| | before (1 run) | **after** (4 runs) | bare socket (2 runs) |
|---|---|---|---|
| a hot item | 25,100 | 25,900 to 33,500 | 49,500 to 52,900 |
| cold rows | 17,600 | 21,300 to 30,200 | 35,900 to 39,700 |
| cold items | 11,000 | 14,300 to 15,700 | 19,100 to 19,600 |
| the same with 30,000 copies in doubt | 8,500 | 11,500 to 12,600 | 16,200 to 16,600 |
| slowest 1% of cold items; with copies in doubt | 6.2; 18.5 ms | 3.2 to 3.9; 4.0 to 10.3 ms | 2.4 to 3.0; 2.9 to 3.5 ms |

**The target is still missed, and the bare socket misses it too.** So `net/http` stays: a parser of our own on a public port is
too much to pay for that. Of the 62 µs that a cold item takes, system calls are 18, hashing 7, and most of the other 24 in building
are waits for memory. The benchmark's server lacks the auditor's outer routes and its limit on connections.
