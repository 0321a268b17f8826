# Spread values first, then vote without fetching

> Values are spread and fixed first, so that no round waits for a fetch. *Continued in [divided-rounds](divided-rounds.md).*

## Problem

Nobody voted for a value before fetching it, so every round had to allow for a fetch, and a liar that won the lottery could spend that
allowance on junk. Under the slowest attack the 99th percentile was 17 s and the worst 34 s ([failed-rounds.md](failed-rounds.md)). The target was 5 and 10 s.

## What cannot be had

A lottery without a shared secret lets a liar that wins show its ticket to only some. So one round in three can be made to fail, whatever else is
done, and the 99th percentile has four failed rounds. A threshold coin would end that, but needs a key ceremony for every roster. What is left is to make a failed
round short, to keep fetches out of rounds, and to make the liars work for each failure.

## Options

| option | |
|---|---|
| Vote for any value with more than `f` prevotes, without holding it | Safe, and needs no new message. But one honest holder and the liars then decide a value that only that one can serve. Not built. |
| Signed certificates that a quorum holds a value | 13 kB and 200 signature checks for each value and voter. Not built. |
| **Unsigned claims, amplified as in Bracha's broadcast** | One more trip, and no signatures. Built. |
| One fixed ranking, and no proposers | Each liar above the best honest ticket still spoils a round, and hidden quorums need a proposer anyway. Not built. |
| Refuse values that omit a known fork | It keeps out the heaviest, but liars could then void honest offers `f` times over. Not built. |

Votes, locks and the stored record are unchanged, so Tendermint's proof still applies, and old and new auditors can vote together. The lead and the common goal were deleted.

## The race

Virtual time from the offers to the last honest auditor holding the decision. 10 of 31 lie, a trip takes 100 ms, and there are 2,000 lotteries.
The old design is `experiments/waitingrounds`.

| attack | old: 99%; worst, s | new |
|---|---|---|
| none, offers differ | 1.25 | 1.1 |
| two stragglers | 3.25 | 3.1 |
| one auditor hears 1 s late | 5.5; 5.5 | 4.7; 5.1 |
| overloaded | 4.7; 4.7 | 3.1; 3.2 |
| junk | 9.8; 17.6 | 1.5; 1.5 |
| junk, overloaded | 17.2; 33.5 | 3.5; 3.5 |
| late lead; heavy lead | 10.4; 18.2, and 12.3; 20.1 | 1.5; 1.5 |
| heavy for half | 14.6; 24.8 | 1.5; 1.5 |
| private leads | 4.3; 6.8 | 1.5; 1.5 |
| rush; head start | 8.1; 17.0, and 9.0; 15.8 | 1.5; 1.5 |
| late, last and hidden lock | 7.5 to 9.8; 17 to 18 | 1.5; 1.5 or less |

Those attacks were written for the old rules, so they flatter the new. These were written for the new:

| attack | 99%; worst, s |
|---|---|
| junk from the start, overloaded | 4.5; 4.9 |
| two common values, divided in each round that a liar wins (old design: 6.8; 11.8) | 4.7; 6.6 |
| a value available to one auditor; overloaded; with a late auditor | 3.4; 3.9, then 5.3; 5.8, then 7.4; 7.9 |
| a value that takes 5.6 s to fetch, given to half from the start | 6.4; 6.4 |
| a second common value; overloaded; with a late auditor | 4.5; 6.3, then **8.0; 9.9**, then **14.2; 19.5** |

So the target holds where honest auditors are prompt, and not where slow ones and the lottery add up. A late auditor that every quorum needs makes each failed round three times as long.

The 5.6 s is the benchmark's assumption, for 990 batches from one source. No rule can avoid that value: half the honest and the liars look like all the honest.
The real exchange fetches from many holders at once. With 100 auditors and 330 such batches, the verdict took 2.6 s (`Close/heavy-for-half`).

## Each change by itself

99th percentile, in 200 to 300 lotteries.

| change | two common values | offers differ, median |
|---|---|---|
| spread, then vote | 6.1 | 1.475 |
| next proposers ask for a backing in advance, so a false claim of one lengthens nothing; no wait once the best proposal is common | 4.7 | 1.1 |

Long rounds begin at round 9, not 3. A slow network used to need them, but now nearly everyone falls back on the same common value.

## Wrong guesses

- **That a proposer's second value should replace its first.** Values often become common together, and honest rounds then failed with no liar in sight: 4.0 s against 3.1 with stragglers.
- **That voters can heed any available value.** Liars can make one available to a single auditor, and fail every round that they win: 5.7 s, and 9.8 s if it is then revealed and heavy. Heeding only common values
  cured that, but took a late auditor from 4.7 to 7.0 s. So available is enough only in the round that ends the spreading. Liars with exact timing can probably still fail that one round for an honest winner.
- **That echoes were no longer needed.** With unlike seals and a late auditor, waiting 1.2 or 0.6 s for them, not 3 s, took the verdict from 4.9 s to 6.5 and 6.0 s.

## Around the agreement

- **Grace.** The last batch is signed at most 5.25 s after the epoch, so 6 s leaves 0.75 s to send and store it. A batch that misses its receipt is still included if any seal names it. The grace is in the genesis, so a running mesh keeps its own.
- **Cost of a batch.** With 60 real auditors and hardly any providers, on a busy machine, the state machine took 0.5 ms a batch, two thirds of it for the signature and the seed's proof. With packets that is an estimated 2 s for 3,000, or 4 µs a challenge.
  Batches now share a sync for 0.2 s. Reports were also sent with batches, to save a packet. In one run each, the two took an auditor's epoch from 1.6 to 1.5 s, which is within the noise: nine packets in ten were pings.
  **Sending reports with batches was undone.** They queued behind everyone's batches, so peers' clocks seemed slow and seals came late. With 300 auditors in virtual time the calm wait rose from 0.64 to 0.81 s; with 61 it did not show.
- **Memory.** Liars could fill the second open epoch ahead of its time, for 43 MB. Its slots are now refused until they begin. The heap grows by 32 MiB between collections, not by half.
  A bound of 200 MB with every limit reached was not achieved. It needs batch bodies off the heap: capping what is fetched for proposals would let liars starve honest ones.
