# A verdict in 0.3 s on a bad day

> Batches are scored as they arrive, so claims and votes add little to the close.

*Continued in [verdict-cost](verdict-cost.md), where the draft also makes the catalog look-ups.*

At full scale with 99 attackers, the median auditor took 2.5 and 4.5 s to compute a verdict, and an outsider 13 s, where the benchmarks said 0.2.
They had no claims, votes or job records. `BenchmarkDay` has them: 300 auditors and 40,000 providers; 99 liars that cover, slander, fill
their batches with noise and make every false claim allowed; contests on a fifth of the providers; 20,000 true claims, 800,000 votes and 63,000
job records; 33 MB in all. Outcomes are generated, and the signatures are real.

    go test ./internal/score -run xxx -bench Day -cpu 1 -benchtime 3x

## Where the time went

One profile of the bad day, with job signatures already checked: 900 ms.

| ms | | depends on |
|---|---|---|
| 250 | unpacking 17 million stretches of results, and adding them to cells | one author |
| 230 | votes: a hash for each tag, a map look-up for each vote, and a loop over 32 claims | one author, and the version of the batch voted on |
| 175 | job records: decoding, and five hashes each, only to find that the signature was checked | one batch |
| 100 | grading: 12 million tallies, then trust | everyone |
| 70 | decoding, encoding and hashing 40,000 rows | everyone |
| 65 | deciding claims, mostly catalog look-ups | everyone |

So about 235 ms must wait for the input set. Their own floor, estimated, is near 80: 120,000 hashes at 0.15 µs, 12 million tallies at 2 ns,
and 20,000 look-ups at 2 µs.

## Options

- **Guess the set, and compute early.** Auditors already did. It is worth nothing when another set wins, which liars can arrange.
- **Cache each author's finished row at the first guess.** It is simple, but leaves the first computation at full cost, in a grace period that got shorter.
- **Fold every batch as it arrives (shipped).** The old running state was 4.5 bytes a run, or 78 MB for 300 authors, which is why it had not been built.
  In bit planes, with a plane only once a count needs it, the draft holds 14 MB on a calm day and 22 on the bad one, and 53 with 1,000 auditors.
  Those planes are the sheet, so nothing is copied at cutoff.

A draft is only a cache. If the winning set lacks a batch that it has read, that author is read again. A test compares roots with and without one.

## Results

One core of an otherwise idle AMD EPYC, old and new in turn, three runs each: the median, and the range. "Before" already has rules 3, which by
themselves removed the catalog look-ups for released copies.

| ms | before | no draft | draft, own set | draft, a set without any liar's last batch | drafting, spread over the epoch |
|---|---|---|---|---|---|
| calm | 138 (127–173) | 100 (98–129) | 78 (77–84) | 82 (80–106) | 25 (24–37) |
| bad day | 967 (872–1,022) | 541 (507–567) | **304** (285–304) | **320** (312–326) | 365 (346–380) |
| the same with a minute's jobs | 742 (715–797) | 541 (533–584) | 285 (261–345) | 322 (309–354) | 342 (330–351) |
| calm, 1,000 auditors | 190 (176–191) | | 139 (125–141) | | |
| bad day, 1,000 auditors | 2,243 (2,227–2,320) | | 580 (579–648) | | |

| an outsider, from the files | before | now |
|---|---|---|
| calm | 1.16 s (1.12–1.19) | 1.15 s (1.14–1.23) |
| bad day | 3.48 s (3.46–3.54) | **2.72 s** (2.48–2.87) |
| the same with a minute's jobs | 2.40 s (2.33–2.63) | 1.35 s (1.31–1.35) |

A bad day's verdict allocates 71 MB, down from 149. Drafting and one computation are 0.63 s of a bad minute, or 1.3 µs a challenge; calm, 0.2 µs.

What each change gave, from the table and from profiles:

- **The draft:** 240 ms off the wait, for about 130 ms more processor time in all.
- **Remembering each batch's jobs** when its signatures are checked: 175 ms down to 20.
- **Counting votes in order.** Votes and ballots both rise by origin, so the next ballot is nearly always the right one; and an auditor that votes
  alike on all of a batch's claims is counted once. That took about 100 ms off, beside the tags.
- **Checking stretches in the pass that unpacks them.** Validation walked each set and then unpacked it again: 480 ms an epoch, for every auditor and outsider.
- **Selecting instead of sorting,** for rule 1, herding and the largest remainders: about 30 ms.

## What failed, and wrong guesses

- Bit planes alone made nothing faster: 1,297 ms against 1,197 on a busy machine. Adding 64 runs at once saved less than turning planes back into
  bytes cost. Every plane was allocated on an 8 KiB boundary, so 1,800 of them shared a few cache sets. Unpacking a cache line of each at a time,
  with a bit transposition in place of a table, took that from 100 ms to 27.
- The first draft kept each author's `batch.Series` for any batch. A liar can claim four million runs in a few bytes, differently in each slot, which would have
  held 5 MB for each liar. A draft now reads only batches that fit its plan, so it holds at most 23 bits for each auditor and run.
- Checking 1,024 signatures at once costs 18 µs each, against 27 for 32. That would save an outsider 0.4 s, but one forgery spoils a whole lot, and 99 liars could
  then cost four times what it saves. Not built. Half of an outsider's bad day is those 63,000 signatures.

## What is left

Liars that show their batches only at cutoff are read then. On the bad day that costs no more than the other set above. In `Day/worst` all 99 give each
run another result than its neighbours', which makes the set 50 MB. On a busy machine, where the bad day took 0.36 to 0.41 s and its outsider 3.3 s, that took
0.41 s if they had been heard, 0.90 s if not, and the outsider 4.8 s. The draft held 23 MB. Nearly all of the excess is Rice decoding, at about 8 ns a stretch.
A format that lists a dense group as a plain bitmap would remove it for honest auditors, but liars choose their coding.
