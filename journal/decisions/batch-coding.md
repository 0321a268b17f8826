# How a batch stores its outcomes

> A batch lists its unusual outcomes as Rice-coded stretches, and only counts the runs that have ended.

## Problem

An auditor makes about 58,000 challenges a slot, and every auditor receives all 3,000 batches of an epoch. The budget is
25 MB an epoch for everything. At two bits an outcome the batches alone would take 43 MB, so they must be compressed. The
coding must also be simple enough for a second verifier, cheap to decode 3,000 times, and safe on hostile input.

## Options

Bytes for one batch of 58,000 runs, with failures scattered at random, which is the worst case for any coder.
`go test ./codings -v` in `experiments/` prints this table.

| runs that fail | entropy | DEFLATE | zstd | varint gaps | Rice gaps |
|---|---|---|---|---|---|
| 0.2% | 151 | 227 | 295 | 181 | 138 |
| 2% | 1025 | 1449 | 1630 | 1211 | 1009 |
| 20% | 5234 | 6312 | 5800 | 11581 | 5359 |
| 50% | 7250 | 7550 | 7347 | 29044 | 7256 |

- **Two bits a run, through DEFLATE or zstd.** One library call. But a verifier would have to carry the decompressor,
  two decompressors can disagree on odd streams, and a contest's extra challenges do not fit in two bits.
- **Gaps as varints.** Simplest, but it never costs under a byte a failure. With a fifth of providers dead, every batch
  lists 11,600 runs, and the epoch is over budget.
- **Gaps in a Rice code.** Chosen, and later applied to [stretches](#runs-that-have-ended) of runs.
  It stays near the entropy at every density, decodes in about 12 ns a position, and is thirty lines.

## What a run's result is

The first sketch had one two-bit outcome for each run, and a separate list for contests. Making the result a pair
(passes, then perhaps a failure) turned ordinary challenges, contests and make-up challenges into one thing. A batch names
its most common result and lists the runs of each other one, so a slot in which every run is contested costs no more than
a calm one.

## Runs that have ended

Scoring ignores whatever follows a run's first failure. Yet at first each batch stood alone, and listed every ended run again as
"not asked". That was most of an epoch's bytes and the top of the scoring profile, and at ten times the observations it
overflowed the batch. `go run ./growth -meshes 300,300x10 [-receipts=false]` in `experiments/` gives the last two rows.

| MB an epoch, 300 auditors | 1% dead | a fifth dead | ten times the observations, 1% dead | and a fifth dead |
|---|---|---|---|---|
| each batch alone, Rice gaps between runs | 4.8 | 19 | 31 | 188 |
| each batch alone, stretches | 3.3 | 16 | 16 | 43 |
| stretches, and ended runs only counted (shipped) | 1.0 | 2.3 | 3.5 | 6.3 |

Stretches remove the cliff, since a provider's runs are neighbours. They do little where a provider has one run. To go further a
batch must lean on earlier ones, which may miss the input set. These were the ways to do that:

- **Write an ended run as a pass.** Wrong: without the batch that has the failure, an honest auditor has reported passes that it
  never saw.
- **Number only the open runs, and name the earlier batch.** Without that batch not even the failures can be placed, which breaks
  the promise that bad providers fail.
- **Keep positions, and count the runs left out.** Chosen. Every failure is listed where it is, so nothing can hide one. The
  usual result holds only if the input set shows as many ended runs as the batch counts. We began with a mask of the slots relied on,
  but the odds of a ticket need the count anyway, and the count alone shows that a batch is missing.

Voided passes would still turn one lost batch into nine. So an auditor leaves out only what ended in a batch with a receipt,
which is sure to be in the set. Cut off from a quorum, it falls back to the middle row by itself. With real processes
(`scenarios/faults.yaml` and `attacks.yaml`), 1,349 of 1,794 batches left runs out, and none was void.

The price is that proving one observation takes the author's batches up to that slot, and not one.

**A hole that this opened.** A liar can void its own passes with a false count. Peers that decide on contests believed those
passes, so liars could have looked harmless for eight slots and then slandered with no contest to answer them. No test showed
it; we found it by going through everything that reads a batch. The tally now applies the same rule as scoring.

## The limit on size

Liars can fill `f × slots` batches, so a flat 64 KiB let them send 65 MB at 300 auditors. It was also too little for small rosters,
whose auditors make more runs each. The limit now allows three bits for each run that the charter implies. Results of single batches, in
kB, from `go test ./internal/format/batch -run HonestResultsFit -v`:

| auditors | runs | a fifth dead | all contested, dropping 1% | four outcomes at random | room |
|---|---|---|---|---|---|
| 4 | 3,018,000 | 14 | 660 | 980 | 1,044 |
| 30 | 418,000 | 9.6 | 92 | 136 | 158 |
| 300 | 58,000 | 4.7 | 13 | 19 | 22.5 |
| 300, ten times the observations | 618,000 | 10 | 136 | 201 | 233 |

With 4 KiB and 24 bytes a peer for evidence, that is 33.8 kB at 300, and 33.5 MB for 99 liars. Evidence also gets all that results leave.

- The true number of runs follows from the catalog, but a batch must be checked by peers that lack the version it names. So the
  charter says how many providers to allow for. Nothing raises that as the catalog grows, though calm batches use under a twentieth of the room.
- At 299 auditors each makes two runs to a provider, so the limit jumps to 49 kB, and liars can send 48 MB.
- A last slot can be worse than these patterns, if most providers are contested and drop several percent. The auditor then reports a stretch as
  "not asked", which now costs a few bytes, so it loses only the excess.
- The worst pattern first missed the cap of 1 MiB at 4 auditors, by 2%. Stretches never touch, and counting each skip from one made it fit.
