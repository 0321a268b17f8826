# Ten times the providers, with the same signed rows

**Problem.** The goal is 400,000 providers and 120 million items on one core and 1 GB, with scoring in 0.5 s and 50 GB of tables for 90 days.
We expected a table of 66 MB and 0.8 s of scoring. Both were too low:

- Rows with real keys and payees take 67 MB, and the names 10. The lists of paid jobs, which nobody had counted, take 57. **A table has 143 MB,** or 309 GB for 90 days.
- A real verdict nearly always adopts a change in which some provider joins. That sorted and hashed all names again.

Everything here was measured on one core of a machine with a load of 30 to 120, so times vary by a third. Outcomes and tables are generated. The first sections used catalogs of up to 16.2 million items. [A second pass](#a-second-pass-with-120-million-items) built all 120 million, and has the newest figures.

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

## A million copies, and a roster of 16

`BenchmarkMillionCopies` hides 300 losses at such a provider. Successive verdicts of 16 auditors had marked 214, 285, 299 and 300, and those of 300 auditors 217, 297 and 300.

- Its daemon's listing is about 1 GB. Servers raced for all of it, and each was cut off after 30 s. They now race for each page.
- A million copies that are *listed as lost* make scoring take 1.3 s. If the verdict also adopts a release at their provider, it takes 3.5 to 4.1 s, since each is looked up in the catalog twice. A third look-up is gone, which saved 1 s.
- In `trialsim`, 16 auditors suspended 99% of dead providers in 32 s, and 300 in 22 s. They lifted 99% of suspensions in 121 s, against 15. We did not look for the cause.
- 16 auditors cannot audit 400,000 providers on one core each. That would be over 11,000 challenges a second.

## A second pass, with 120 million items

The machine's load was 90 to 200, and other work shared the cores. Each stand-in figure is from one run of two epochs, and is the second epoch's.
The stand-in's epochs last 2 minutes, so it handles an hour's batches in that time. On the bad day 1 to 5% of its challenges were not made, in the first slot and the last.

### The catalog

120 million items with three copies take **15.3 GB**: 5.9 for the change, 6.7 for the trees and 2.8 for the index. We had guessed 45. Sorting needs 10 GB more for a while, by calculation.
Generating and committing them took 7 min 42 s of processor time, over half of it for generating. The auditor started at once on them.

| bad day, collecting at 8% (see below) | peak, MB | computing, s | final after cutoff, s | processor for the epoch, s |
|---|---|---|---|---|
| 6.7 million items | 894 | 2.1 | 2.9 | 63 |
| 120 million, while being profiled | 957 | 2.7 | 3.6 | 66 |

So 18 times the items took 7% more memory and 6% more processor time. Drawing from the large catalog took under 3 s of the 66.
One run cannot tell whether the 63 MB and the 0.7 s are due to the items. The large run also differed in that its providers answered only from late in the first epoch.

**The catalog was in a file system in memory,** and mapped files are not counted. A machine with 1 GB cannot cache 9.5 GB of trees and index.
It would make two or three random reads for each challenge, or 3,000 to 5,000 a second, by calculation. That needs an SSD, and was not measured.

One cost did grow. A change kept its edits in memory if they were under a 64th of the catalog. They now go through the temporary files that a whole version uses.
Lowering the 64th was no option, since it decides the bytes of published tree files. These changes also add a provider:

| new items | MB more than at rest, before | now | seconds now |
|---|---|---|---|
| 10, among 120 million | 98 | 84 | 0.4 |
| 10,000, among 120 million | 121 | 126 | 2.6; it was 1.6 |
| 10,000, among 16.2 million | 138 | 126 | 1.6; it was 2.1 |
| 253,000, among 16.2 million | 270 | 165 | 20; it was 30 |
| 1,875,000, among 120 million | stopped after 140 s | 142 | 81 |

Roots and the sizes of the indexes were the same. Versions now also share the unchanged pages of their directory, which has 18 MB. Writing a version whole still takes time in proportion to the items.

### Memory

| change | MB saved with 400,000 providers |
|---|---|
| the slots of planned failures are lists while they are few, instead of four bits for every run | about 50 on the bad day |
| the draft no longer keeps a second copy of each seat's ended runs | 22 |
| a provider's pace has two durations instead of two times | 13, by calculation |

The bad day's draft fell from 291 MB to 218. The stand-in peaks at 957 MB on the bad day, against 1,047, and at 1,037 with liars at every limit, against 1,094 to 1,137.
**A real mesh still misses 1 GB,** by the 250 MB that the stand-in lacks.

With 40,000 providers and liars at every limit the peak is 254 to 265 MB at the hourly rate, so 200 is missed too. The draft is only 13 MB of that.
The heap had 29 MB of batches queued for peers that read nothing, up to 15 of their junk, 12 of listings and 8 of TLS buffers, beside the batches that are not yet in files.

- **Tried and taken back:** collecting when the heap has grown by 8%, instead of 15%. The bad day's peak fell from 957 MB to 894, for 8% more processor time.
  Scoring alone took 1.9 to 2.4 s instead of 1.2 to 1.9, though the stand-in's close was no slower. A real mesh would need over 1 GB either way.
- Not built: mapping the last table from its file would save 124 MB. A machine that needed the memory would then read it from disk during the close.
- Not built: the rows being scored take 85 MB, of which 32 are names and keys that only encoding needs.

### Scoring

These use the inputs of `BenchmarkDay`, kept on disk, with the auditor's collector setting. Its first epoch is empty, so every auditor begins the second away, as after an outage of the whole mesh.
That showed a cost which the earlier harness had missed. The bad day took 1.8 to 2.1 s, and now takes 1.2 to 1.3. Under a heavier load it was 2.1 to 3.1 against 1.6 to 2.6. The roots are the same.

| change, read from profiles | ms |
|---|---|
| providers that were silent to a returning auditor are counted by one addition for 64 runs | 370 |
| equal marks are counted in four counters, so that additions do not wait for each other | 140 |
| all seats' counters for a block are fetched before any is unpacked | 50 |

A calm day with 210,000 new jobs and no failures takes 0.60 to 0.85 s, and these changes do not help it. With the collector off it takes 0.48 to 0.65 s.
The collector takes a third of the profile, probably to scan the strings of the rows and providers. Pausing it would raise the peak of memory. **So 0.5 s is still missed.** Nothing was done for a million copies that are listed as lost.

### The line, and 210,000 jobs

A calm stand-in had 210,000 new jobs an epoch, and nine items in ten of 160 MB. It peaked at 722 MB, and was final 0.7 s after cutoff.
It received 22.8 Mbit/s from providers and sent them 1.7. With its peers and all packet headers, both directions came to **31 Mbit/s** on loopback.
It made about 1,250 real challenges a second. A catalog with 580,000 runs needs 1,610, and so about 36 Mbit/s, by calculation. Clients' downloads, HTTPS and the inputs of re-runs come on top of that.

In simulation, 201 auditors of 300 accepted and carried 210,000 records in every epoch. That needs only `batch_providers`, which the archive raises by itself. Their re-runs were not measured.
