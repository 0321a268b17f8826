# Tendermint's rules, with no proposer in the first round

> Tendermint's rules, with no proposer in the first round. *Its later rounds are superseded by [spread-then-vote](spread-then-vote.md).*

## Problem

Once an epoch, 300 auditors must pick one input set. From cutoff to a client's verified row there are 2 s at 200 ms
round trips, 4 s with 99 auditors dead, and 10 s with 99 attacking. The protocol needs a published safety proof, and it
has to be a pure state machine, so that a seed can replay it. [input-set-survey.md](input-set-survey.md) covers the field.

## Tendermint or Algorand Agreement

Both vote twice before they decide, so speed did not settle it. We took Tendermint's rules and Algorand's lottery, by
reasoning; Algorand Agreement was not built.

- Tendermint is safe even when the proposer tells each auditor something different. So *any* way of choosing what to
  prevote is covered by its proof, as long as the locking rule is kept. That allows both a lottery and no proposer at all.
- Its safety rests on a lock, which is one small record. That suits an auditor that must store before it votes, and
  recover from a lost disk.
- Its votes for nil only drive timers. They need no signature, so a failed step costs no verification.

## No proposer in round 0

The value is the root of the union of seals, and the seals are nearly always equal. So every auditor already knows the
value, and a proposer adds only a wait: with a secret lottery, nobody can tell that the best ticket has arrived, except
by letting a timeout pass.

Virtual time from the offers to the last honest decision, at 100 ms a trip. Processor time is real, with real
signatures, and includes the test's own network (AMD EPYC, shared; `go test -run '^$' -bench Decision ./internal/agree`):

| | time | processor, per auditor | received |
|---|---|---|---|
| lottery in every round (7 auditors) | 0.45 s | | |
| **none in round 0**, 300 auditors | 0.20 s | 15 ms | 71 kB |
| the same with 99 dead | 0.20 s | 14 ms | 61 kB |
| offers split in half, so round 1 decides | 0.95 s | 29 ms | 137 kB |
| split, and 99 dead | 0.95 s | 23 ms | 105 kB |

The price is half a second more when offers differ, which one liar can arrange with a batch released at cutoff. In the
simulation, which does that on purpose, 91% of epochs were still decided in round 0.

## Doing without gossip

Tendermint's liveness assumes that whatever one honest auditor has seen reaches all. Relaying the 13 kB proof of a
quorum to everyone would be 4 MB an auditor each time. Instead one short status carries an auditor's position, its two
votes, and what it could prove if asked. Only the newest status of each peer is kept, which bounds memory, and
repeating it is the only retransmission.

A tempting shortcut is to prevote the value of the latest known quorum at once, whatever the proposers say. It is safe
but not live. Liars can complete a quorum in private, show it to half of the auditors just before they vote, and use the
split to make the next hidden quorum, for ever. So only a lock restricts a prevote, and the next round's proposers ask
for the latest quorum while the last timer of a round runs.

## Timeouts

**A wrong guess.** The first version stretched each auditor's timeouts to the delay that it had measured. The simulation
(seed 8204, 5 auditors) then took 25 s to recover from a storm. One auditor had become about three times as patient as
another and all grew by the same factor, so its prevote came after the others had given up, round after round. Timeouts
now depend on the round alone.

That leaves how fast they grow. Slow growth suits liars, who fail a round whatever the timeout; fast growth suits a slow
network. Offers are split in all cases, with 2,000 seeds each and stand-in signatures. The attack is the slowest we found: a liar with the best
ticket makes nearly everyone wait for junk, and gives one auditor a value of its own.

| growth from 250 ms | 10 of 31 attacking: over 9 s | 99th percentile | worst | trips of 0.2 to 0.4 s, median | of 1 to 2 s |
|---|---|---|---|---|---|
| a quarter each round | 1.4% | 9.5 s | 17 s | 6.4 s | 63 s |
| the same, and own measurement (the fault above) | 1.4% | 9.5 s | 17 s | 4.9 s | 23 s |
| a half | 1.4% | 13.1 s | 31 s | 4.5 s | 39 s |
| doubling | 3.2% | 24.5 s | 65 s | 4.3 s | 26 s |
| level for two rounds, then a half | 1.4% | 9.7 s | 22 s | 6.2 s | 43 s |
| level for three, then doubling | 0.65% | 9.0 s | 27 s | 7.3 s | 34 s |
| level for four, then doubling | 0.65% | 7.2 s | 17 s | 8.8 s | 38 s |

The worst of 2,000 is noisy: 600 seeds of the first row with real signatures, and so other lotteries, gave 0.7% over 9 s
and a worst of 37 s.

None wins every column, and a quarter was shipped at first. The slow columns apply only when offers differ: with equal offers
no timer has to expire.

All those schedules assume that timeouts never shrink. But a slow network needs only one long round, and passes short ones
quickly. With 4,000 seeds each, in units of 250 ms from round 1:

| units | over 9 s | 99th percentile | worst | trips of 0.2 to 0.4 s | of 1 to 2 s |
|---|---|---|---|---|---|
| a quarter more each round | 1.2% | 9.5 s | 22 s | 6.3 s | 63 s |
| **1, 1, 2, 1, 1, 4, ...** | 0.5% | 8.2 s | 16 s | 5.8 s | 46 s |
| 1, 1, 1, 2, 1, 1, 4, ... | 0.5% | 8.2 s | 16 s | 7.3 s | 50 s |
| 1, 1, 1, 2, 1, 4, 1, 8, ... | 0.5% | 8.2 s | 18 s | 7.3 s | 42 s |
| 1, 1, 1, 1, 2, 1, 4, ... | 0.5% | 7.2 s | 16 s | 8.8 s | 46 s |

The chosen one beats the quarter in every column. Its 99th percentile at trips of 0.2 to 0.4 s is worse: 11.8 s against 10.8 s.

The median under attack is 1.2 s, but **10 s cannot be promised for every epoch**. A third of the auditors hold the best
ticket five rounds running once in 243 epochs, and that takes the whole budget. Three cures were thought through, and none built:

- *Hiding the winner until the values are fixed.* A liar that wins can still show its ticket to only some.
- *Following the last round's majority.* It defeats the attack above, but liars that vote can keep honest auditors split for ever.
- *Ending a wait once every seat has been heard.* Liars could then start some auditors' timers early, and fail honest proposers' rounds too.

That attack was not the slowest, and a hidden quorum could outrun the proposers' question: see [failed-rounds.md](failed-rounds.md).
