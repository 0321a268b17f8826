# Liars could fail rounds that they lose

> Rounds start with a quorum, and proposers repeat what a quorum sought, so liars cannot keep failing rounds. *Superseded by [spread-then-vote](spread-then-vote.md).*

Superseded by [spread-then-vote](spread-then-vote.md).

## Problem

A liar that wins a round's lottery can fail that round, so about one epoch in `3^k` loses `k` rounds. [Following the lead](unlike-seals.md)
had made such a round up to 18 units long, and nobody had measured the tail since. The simulation's liars could not show it: in 1,800 runs
with 10 of 31 lying, the worst wait was 4.6 s. They bend a real machine's messages, and do not craft votes.

Working out the slowest round gave three attacks that need no luck in the lottery. All were then built, in `internal/agree/delay_test.go`.
None breaks safety, and none needs control of the network. In each the liars abstain, so one stray honest vote fails the round.

| attack | how | cause |
|---|---|---|
| head start | The liars tell one auditor alone that they have finished. It enters the next round early, and votes for a liar's proposal before the honest ones are made. That failure gives the next head start. | Tendermint assumes that what one auditor hears, all soon do. Positions are not passed on. |
| late lock | They complete a quorum of prevotes in private, and show it to one auditor after the others have given up. It locks, too late for the next proposers to hear, and refuses their value. | The same. |
| private leads | After winning once, they give every auditor a costly value of its own, and second it. Each honest proposer then proposes a value that nobody else can fetch in time. | `f` liars and the auditor's own vote are a lead. |

A value can be costly because it may name all 990 batches of 99 liars, in versions that only one auditor has. At 32 a round trip that is
about 6 s. That is by reading: the benchmark just adds 5 s to such a fetch, and this attack was not mounted on the real exchange.

## Options

All are in virtual time, with 10 of 31 lying and 100 ms a trip. Percentages are of epochs whose *decision* took over 8 s.

Against the first two attacks, with 200 lotteries:

| | head start | late lock |
|---|---|---|
| before | 29.5% | 19% |
| **a round's timers start when a quorum is in it** | 4.5% | 19.5% |
| **and no lock is taken once the round cannot decide** | 4.5% | 5% |

A quorum in a round includes `f+1` honest auditors, who draw in all the rest. Likewise `f+1` that give up now make all give up, a trip
later. A lock taken just inside that trip was still too late for the proposers, and cost a further honest round in 65 of 400 lotteries. So the
last wait of a round is now 1.5 units when a peer claims a later quorum (0 of 400). It is half a unit when nobody does, which pays for the new trip.

Then what to wait for, and what to propose again, with 400 lotteries. All rows but the first have the two rules above, and 3 units for a
fetch after round 1. *Overloaded* auditors each take up to 2 s more to fetch, as on the real machines.

| proposers repeat | a lead that takes 5 s | private leads | overloaded, liars silent: median, worst | overloaded, liars spoiling |
|---|---|---|---|---|
| before | 11.8% | 32.8% | 5.3 s, 7.6 s | 25% |
| the lead | 2.8% | 32.5% | 4.9 s, 10.5 s | 31% |
| nothing | 2.8% | 0.2% | 8.7 s, 13.5 s | 74% |
| the lead, or the proposal that they ranked best | 2.8% | 32.5% | 3.3 s, 5.5 s | 12% |
| **the proposal that a quorum ranked best** | 2.8% | 0.2% | 3.3 s, 5.1 s | 11% |
| the same, with 4 units for a fetch in round 1, not 6 | 1.5% | 0.2% | 4.3 s, 4.3 s | 13% |
| the same, with 3 units and no wait for a lead at all | 1.0% | 0.2% | 4.1 s, 6.4 s | 10% |

A vote says that its signer *holds* a value, which slow auditors cannot say in time. So each status now also names the best proposal that its
sender has seen, held or not. When an honest auditor wins, all the honest name the same one, and that is a quorum without the liars.

The last two rows have shorter tails, but the honest pay: with trips of 0.2 to 0.4 s they take 5.1 and 4.5 s against 3.2 s, and the last
loses a second to two stragglers. Stragglers were what went wrong on real machines, so round 1 keeps its patience.

Tried and dropped:

| | |
|---|---|
| A long round every fourth, not every third | The worst of 500 fell from 19 to 15 s, and the share over 8 s stayed. |
| Proposers wait half a unit when a later quorum is claimed | It helps as the longer last wait does, but liars can then always delay the fetch. |
| Wait for late prevotes until the fetch's deadline | It takes 0.7 s off the median when liars rush the timers, and little off the tail. |
| Ask for a claimed quorum before the round's last step | At most 0.3 points. |
| Vote after 3 units even if no quorum has entered the round | With one auditor a second late: 0.25 s off the median, but 6.6% over 8 s, from none. |

## Result

With 2,000 lotteries, before (`90e404c`) and after (`b66efa7`). A run ends at 120 s.

| liars | over 8 s | 99th percentile, s | worst, s |
|---|---|---|---|
| propose junk | 3.1% → 2.6% | 11.7 → 9.8 | 22 → 18 |
| make a lead that takes 5 s to fetch | 10.1% → 3.0% | 24 → 12.3 | 45 → 20 |
| give such a value to half the honest | 10.1% → 6.8% | 16.2 → 14.6 | **16 → 25** |
| private leads | 31.9% → 0 | 43 → 4.3 | 67 → 6.8 |
| head start | 25.4% → 1.4% | 45 → 8.9 | over 120 → 16 |
| late lock | 19.9% → 1.7% | 18 → 8.1 | 32 → 18 |
| propose junk to overloaded auditors | 25.1% → 13.6% | 22 → 17 | 45 → 34 |

Equal offers still take 0.2 s. Split offers with 99 of 300 dead take 0.875 s, from 0.9 to 0.975. With trips of 1 to 2 s the median fell
from 46 to 16 s, since no auditor's timer runs ahead any more.

**The price:** when every live auditor is needed and one hears everything a second late, each round waits for it once more. The median went from
4.0 to 4.1 s, and the worst from 4.0 to 5.5 s. With the whole protocol, forks and such an auditor, the wait went from 6.7 to 7.3 s at 100 auditors and
from 6.5 to 7.5 s at 300, in one run each.

Each new rule but the half unit was undone in turn, and a test in `internal/agree` failed each time. The locking rule is untouched, and the model already allowed an auditor to pass any step.

## Wrong guesses

- **That the long wait for a lead was the trouble.** It was the smallest of four.
- **That "a liar wins, and proposes junk" was the slowest attack.** It was only the slowest that had been written.
- **That liars should show their lead to everyone.** Their own prevotes then complete a quorum. They do better to show it to a few.
- **That an auditor need not lock on a quorum that it already has, in a round that has failed.** Two tests of locking need it to, and such a lock is in time.

## What remains

Ten seconds still cannot be promised for every epoch. Liars that win the first three or four rounds use them up, and that is 1 to 4% of epochs.
A costly value that half the honest hold is proposed again, and takes as long as its fetch. Most of these attacks were written against the old
rules, so a slower one may well exist.
