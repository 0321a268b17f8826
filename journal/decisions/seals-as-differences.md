# Seals as differences, and proposals that are rarely sent

> Seals travel as differences, and proposals are rarely sent.

## Problem

At cutoff each of 300 auditors tells all others which of 3,000 batches it holds. The verdict is due 2 s later, and
an auditor may receive 25 MB in the whole epoch. A liar can sign a different version of a slot for every peer, so naming
positions is not enough: a seal must bind the hashes.

## Options

Bytes that one auditor receives for 299 seals. Only the last row was built; the others are arithmetic.

| a seal carries | no forks | 99 authors fork every slot | |
|---|---|---|---|
| every hash | 29 MB | 29 MB | over the budget with no attack |
| a bitmap, a digest, and 4 bytes a position | 3.6 MB | 3.6 MB, then 9.5 MB of hashes | paid every epoch, and 4 bytes can be made to collide |
| a bitmap and a digest; the whole list on a mismatch | 0.04 MB | 29 MB | one forker with many versions costs as much as 99 |
| **a bitmap and a digest; on a mismatch the receiver sends a print for each author** | 0.04 MB | 0.7 MB, then 9.5 MB of hashes | one more round trip, and only then |

The prints are salted with the digest. Without that a forker could spend the epoch finding two versions with one print,
and make an honest seal unreadable for good.

A proposal names seals, and seals name listings by digest, so equal listings are fetched and stored once. The value
agreed on leaves out the seals. So equal holdings give one value, no proposal travels in a healthy epoch, and the
verdict can be computed before cutoff.

## Measured

One epoch of 300 machines in virtual time, at 200 ms round trips, with 5 ms for a sync and 0.3 s for a verdict. Each
machine's real processor time (AMD EPYC, shared with other work) is charged to its own virtual core. Links have no limit on
bandwidth. Batches have 40,000 runs with 4% failed and no evidence, which makes them 1.4 KB and the epoch 4.3 MB.
Figures are for the worst honest auditor in a single run of
`go test ./internal/agree/replica -run xxx -bench Close -benchtime 1x -auditors 300`. The rows were taken over several
successive commits.

| 99 auditors... | cutoff to certificate | processor from 0.3 s before cutoff | received besides batches | computations |
|---|---|---|---|---|
| are healthy | 0.61 s | 0.13 s | 0.5 MB | 1 |
| crash at cutoff | 0.64 s | 0.11 s | 0.4 MB | 1 |
| give each peer its own version of the last slot | 1.32 s | 0.45 s | 14.6 MB | 2 |
| seal batches that nobody has | 1.24 s | 0.14 s | 0.5 MB | 1 |
| show a batch to one auditor as it seals, then all claim it | 3.13 s | 0.26 s | 0.7 MB | 2 |
| give each peer its own seal | 0.72 s | 0.09 s | 3.9 MB | 2 |
| sign the right root wrongly | 1.10 s | 0.58 s | 0.5 MB | 1 |
| (an even split heals; from the heal) | 1.17 s | 0.66 s | 0.5 MB | 2 |

The row with wrong signatures shows the cost of checking 300 root signatures one by one. Checking only their sum is why the healthy row is low.

## Wrong guesses

- **That any quorum of seals is as good as another.** It is for safety. But liars can prove themselves forkers, and then give
  each auditor a usable seal full of invented hashes. Every honest proposal is then different, and costs each voter `f`
  listings from one proposer. At 100 auditors that took 5.0 s and 6.7 MB, and at 200 the run was stopped unfinished after ten minutes.
  Preferring light seals does not help, since forkers can make the honest ones as heavy. Now, when seals are diverse,
  auditors echo the listings that they can use and propose only those that a quorum echoes: 0.68 s and 0.55 MB on the same run.
  The echo costs the plain fork attack 0.1 s.
- **That one offer an epoch is enough.** An offer made before a fork is known can name bodies that only its maker has. If
  every proposer is in that state, no round succeeds quickly. An auditor now offers again when it learns of a fork. This
  came from reading the code, and was not measured as an attack.
- **That the smallest inventory is the best.** The first one was Rice-coded differences between slots. Decoding it bit by bit
  made reports 48% of a run's processor time, and an empty epoch took more bytes than a full one. Byte-aligned bitmaps by slot,
  with a slower pace of reports in large rosters, cut the healthy run from 192 s to 76 s and its other traffic from 2.6 MB to 0.5 MB.
  What remains is mostly signing and checking acknowledgements.
- **That the quorum-th highest change is the one to adopt.** A seal names a change by number and hash, and the seal in that
  place may be a liar's, with a hash that nobody can import. The change must also be named by more than `f` seals. If honest auditors are
  spread over several changes, that can put adoption off by an epoch. A seal with nothing new names zero and not the change in
  force, or a liar naming zero would split otherwise equal unions.

## Not solved

- 99 liars may each send ten batches of the largest size, 65 MB at the default limit. With honest batches of over 5 KB that passes 75 MB.
  [growth.md](../runs/growth.md) measures it.
- Liars can hand all their batches to one honest auditor just before it seals. Others start at different places so that they can
  serve each other, but with full-size batches that auditor's uplink decides the wait. The benchmark does not model it.

[combined-attacks.md](combined-attacks.md) has later figures, and what changed in prints, echoes and requests for proofs.
