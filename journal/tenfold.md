# Ten times the providers, with the same signed rows

**Problem.** The goal is 400,000 providers and 120 million items on one core and 1 GB, with scoring in 0.5 s and 50 GB of tables for 90 days.
We expected a table of 66 MB and 0.8 s of scoring. Both were too low:

- Rows with real keys and payees take 67 MB, and the names 10. The lists of paid jobs, which nobody had counted, take 57. **A table has 143 MB,** or 309 GB for 90 days.
- A real verdict nearly always adopts a change in which some provider joins. That sorted and hashed all names again.

Everything here was measured on one core of a machine with a load of 30 to 120, so times vary by a third. Outcomes and tables are generated. The largest catalog had 16.2 million items. **120 million were not built.**

## Splitting the row lost

In the generated tables no provider's row was the same in two epochs, so there are no hashes to reuse. We timed building and hashing what would change in each design:

| for 400,000 providers | ms | MB |
|---|---|---|
| the whole row, as today | 174 to 218 | 67 |
| counts and shares in rows of their own | 122 to 135 | 18 |
| the same, 16 providers to a row | 38 to 40 | 15 |
| **today's rows, and the table stored as a delta** | as today | 19, for *all* sections |

A split would save 0.05 to 0.17 s an hour. It would break every released client and add a second proof to every row. Storage would need deltas anyway, for the paid jobs. So the row stays.
The one signed change is to `passed`, which no release has: it now has 256 counts to a row, since hashing costs by the row.

## Scoring

Processor time with a draft, for 300 auditors, with 34 epochs of 210,000 paid jobs in the last table. The epoch itself had only 21,000 jobs, or 63,000 on the bad day.
A usual day has 2% of providers dead and 5% flaky. The harness was a variant of `BenchmarkDay` that kept its inputs on disk. The roots of the providers' and auditors' sections were the same before and after.

| | before | after |
|---|---|---|
| usual day, s | 1.2 to 1.4 | 0.61 to 0.67 |
| and a change is adopted | 1.5 to 2.3 | 0.59 to 0.70 |
| bad day, and a change is adopted | 2.4 to 2.9 | 1.2 to 1.3 |
| allocated then, MB | 972 | 392 |

What each change gained, read from profiles:

| | ms |
|---|---|
| names are no longer compared with the rows in random order | 160 |
| the draft prepares the names, copies and plan of the newest version, which takes 0.3 s before cutoff | 400 when one is adopted |
| `passed` in long rows | 110 |
| a seat's sums skip the runs that missed no slot | 90 |
| rows are decoded without their strings | 50 |
| a provider with one run is summed up by counting equal marks | not measured alone; bad day only |

**Roofline.** Hashing the 124 MB that change takes 0.18 s, of which 0.11 is in the SHA instructions. Reading 140 MB of counters and writing 230 MB of rows and table takes about 0.15 s. So about 0.35 s is the floor, and we miss 0.5.
Unpacking the counters in registers gained nothing measurable, because it waits for memory. Blocks of 128 tiles were slower than those of 16.

## Storage and transfer

Zstandard alone leaves 99 MB of a table. So a table of 20 MB or more is stored in blocks, each compressed against the same rows of a later table. `internal/format/delta` has the format. Servers send the original bytes, and the released program's `rewards` read them.

- **Blocks,** because a volunteer's month needs proofs from 720 old tables. One takes 0.7 ms. Restoring a whole table takes up to 1.3 s.
- **A later base,** so that dropping the oldest table breaks no other.
- **Bases at doubling distances.** With one base for every 12 or 24 epochs, the paid jobs in between would make it 30 MB a table or more, by calculation. A plain chain would make a proof read through dozens of files.

That gives 19.3 MB a table, or 42 GB for 90 days, for 1.9 s of work an epoch. The price is that a damaged base makes up to 63 tables unreadable until it is fetched again.

| reader | before, MB | now |
|---|---|---|
| a daemon that starts, to find its row | 143 | a hint and a proof; 67 MB if it is not listed |
| a daemon that asks which copies are marked | 143 | the findings alone |
| `rewards`, `export`, the archive's service | 143 | 68 |
| a client that checks whether its jobs were counted | 143 | 57 |
| a mirror, or an auditor that catches up | 143 | 143. A mirror also stores whole tables, since static servers need them. |

Deltas are not sent. 143 MB an hour is 0.3 Mbit/s, and a delta against a later table is of no use to a reader of the newest.

**One volunteer's month.** A head and a proof for each epoch would be 1.35 MB, by calculation. A statement leaves out the certificates, since headers name each other, and compresses what repeats.
720 epochs took 0.93 MB at 40,000 providers. At 400,000, 67 epochs took 0.10 MB.

## Memory: missed under attack

Peak of the stand-in, with real challenges at the hourly rate. Its rows have no keys, it has few paid jobs, and its catalog never changes. A real mesh of 400,000 needs about 250 MB more, by calculation.

| MB; final after cutoff | calm | bad day | liars at every limit |
|---|---|---|---|
| 40,000 providers | 111 to 134; 0.5 to 0.6 s | 190 to 222; 1.2 to 1.4 s | 204 to 252; 0.6 to 0.7 s |
| 400,000, and 6.7 million items | 664 to 728; 0.5 to 0.6 s | 957 to 1,047; 2.9 to 4.5 s | 1,002 to 1,137; 3.9 to 4.2 s |
| 400,000, and 13.4 million items | 683 to 768; 0.5 s | | |

With 60 times the hourly challenges, which saturate the core, liars at every limit took 262 to 417 MB at 40,000 providers, against 292 to 412 before.

At 400,000 the draft holds 205 MB, two tables 140, the rows being scored 85, the catalog's providers 77, and the rest is in parts of 60 or less.
Lists of paid jobs now alias the table, catalog versions share their strings, and batches are mapped from files beyond 24 MiB instead of 64. Checking a stored table no longer loads it. Checking an input set still does.

- Returning free memory to the system after each close gained nothing: 1,131 MB against 1,137, and 277 against 252. The peak is live data.
- Not built: packing the slot of each planned failure by the number of failures would save 40 to 70 MB.
- One cost still grows with the items. A change keeps its edits in memory if they are under a 64th of the catalog, which could be 400 MB at this size.

## A million copies, and a roster of 16

`BenchmarkMillionCopies` hides 300 losses at such a provider. Successive verdicts of 16 auditors had marked 214, 285, 299 and 300, and those of 300 auditors 217, 297 and 300.

- Its daemon's listing is about 1 GB. Servers raced for all of it, and each was cut off after 30 s. They now race for each page.
- A million copies that are *listed as lost* make scoring take 1.3 s. If the verdict also adopts a release at their provider, it takes 3.5 to 4.1 s, since each is looked up in the catalog twice. A third look-up is gone, which saved 1 s.
- In `trialsim`, 16 auditors suspended 99% of dead providers in 32 s, and 300 in 22 s. They lifted 99% of suspensions in 121 s, against 15. We did not look for the cause.
- 16 auditors cannot audit 400,000 providers on one core each. That would be over 11,000 challenges a second.
