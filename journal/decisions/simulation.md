# A million seeds of the real protocol

> The real protocol runs in virtual time, for a million seeds.

## Problem

The promises fail, if they fail, in orderings that no written test thinks of. We wanted the product's own state machine
under random faults and liars: 2,000 seeds in CI, and a million once.

## Signatures

| per small seed, on one core | |
|---|---|
| real signatures | 72 ms, or 20 hours a million |
| stand-in signatures | 23 ms |
| **and collecting garbage a quarter as often** | 11 ms |

The stand-in is a hash of the key and the message. Remembering real results across seeds was not built: roots chain on
earlier epochs, so most BLS signatures would be new. An interface or build tag in `keys` would leave forgeable
signatures one mistake away from a release. So `simcheck` swaps them in with the compiler's `-overlay`, which the planted
bugs need anyway, and the product has no seam at all.

The cost is that a seed plays differently under `go test` and under `simcheck`, since lotteries and hashes differ.

## Liars

Each liar is the real machine with its messages bent, after [Twins](https://drops.dagstuhl.de/entities/document/10.4230/LIPIcs.OPODIS.2021.7)
(Bano and others). That keeps liars plausible as the protocol changes. The monitor does not wait for receipts: it
counts acknowledgements as they are sent, and adds every liar's, so it checks each receipt that *could* be made.

## Results

`go run ./internal/lab/sim/simcheck seeds -small -seeds 1000000`, on 8 shared cores of an AMD EPYC virtual machine:

| commit | seeds | failed | epochs | time | overdue verdicts after the storm: median, 99%, worst |
|---|---|---|---|---|---|
| `eed8d5b` | 0 to 999,999 | 0 | 3,199,002 | 24 minutes | 0.5 s, 2.2 s, 5.4 s |
| `17e87da`, after changes to the exchange | from 1,000,000; stopped early, with 700,000 passed at the last count | 0 | | 24 minutes | |
| `90e404c` | 2,100,000 to 2,299,999, on 4 cores | 0 | | 6 minutes | |
| `1ec2b05`, after [changes to the rounds](failed-rounds.md) | 4,000,000 to 4,149,999, on 3 cores | 0 | | | |
| `c2b4a8f` | 0 to 999,999, in ten parts | 0 | 3,194,855 | | 0.5 s, 2.3 s, 5.2 s |

The first run had 3.2 million crashes, 375,000 power cuts, 1.1 million partitions and 259,000 spoiled disks. Rosters of 10,
31 and 100 passed 2,000, 300 and 24 seeds, with a worst recovery of 3.6 s.

## What it found

One fault, and no check failed on it. The summary's slowest recovery was 25 s where the rest were under 4 s, and the
trace showed timeouts drifting apart ([agreement.md](agreement.md)). A limit loose enough for liars' luck hides such
things, so the summary always names the slowest seed, and runs without liars now have a limit of 10 s.

That seed then stopped showing the fault, because adding blackouts changed what it drew. We noticed only by running it
against the old code. Runs that once failed are now written out in full. They can still drift when the protocol
changes, since every message draws on the same random numbers.

## Can it fail?

`simcheck plant` catches all 18 planted bugs, in about a minute. Two first tries showed gaps:

- **An ignored lock survived 20,000 seeds,** with and without blackouts. It takes a decision that stays hidden while a
  later round picks another value, and only 1% of epochs get past round 1. The adversary in `internal/agree`'s tests, which
  crafts single votes and hoards quorums, finds it within its 600 seeds; the correct code passed 100,000 of those. So the
  million says little about locking.
- **An acknowledgement with nothing stored** showed only indirectly, as lost state after a restart. The monitor now looks
  at the disk whenever an acknowledgement leaves.

The simulation's host syncs before it sends by construction, so that bug is planted in the daemon and caught by the
daemon's test. Rosters of 4 to 7 cannot have enough different seals to start the exchange's echoes; only the larger ones can.
