# A daemon says only what it does not serve

> It no longer tells a lost copy from one that is away. This replaces the admissions and withdrawals of [lost-copies.md](lost-copies.md) from rules 7 on.

## Problem

An admission made a copy lost at once, so a daemon had to prove that an absent file was gone. Pools, clones, moved folders and disks that were taken out each beat that proof in turn, and each got its own code.
A withdrawal let a daemon clear damage that auditors had confirmed, on its word. And a forgotten machine with the same key could sign an admission that was true only of itself.

## Decision

The daemon says "I do not serve these now", which is true in all of those cases. [losses.md](../../docs/concepts/losses.md#statements) has the rules.

| a cheat could | so |
|---|---|
| hide its copies all night, and show them in the last slot | a copy that was skipped in any slot earns nothing in that epoch |
| hide a copy once it is claimed, and show it when the claim has expired | skipping decides no claim, and rechecks go on |
| come back for a moment before each repair | absences add up until the provider has passed 18 more epochs |
| give auditors a statement that no verdict carries, and be paid undrawn | an auditor skips only once a quorum has carried it, and its own batch has a receipt |
| have hidden epochs count among the 18 that permit a release elsewhere | those begin again |
| replay a statement through a relay, or sign one on a forgotten machine | auditors fetch it from the listed address, with a nonce |

## Options

- **Push or fetch.** A pushed statement needs a second exchange to show that the listed address means it, as admissions did. A fetch with a nonce is that exchange alone, and needs no clock at the daemon.
- **Item IDs or places.** 128 IDs took 4 kB, so a dead disk filled an epoch's room. A set of places in one catalog version takes under 700 bytes for 4,096 copies. Every auditor can then carry all of it, and no confirmations are needed.
- **A new kind of row, or `unavailable`.** A skipped copy is an unavailable one with no confirmers. Clients, both verifiers and the planner already treat that rightly.
- **18 passes in a row, or in all.** The record keeps the provider's count of passed epochs, less those that it failed. That needs no row to change in each epoch, and it is the count that releases already use.
- **A new daemon under rules 6.** It says nothing, and never gives a challenge the header that proves a loss. Votes then mark what it lacks as unavailable. That never has an intact copy marked lost. At first it was also [slower, and could fail the provider](../bugs/auditing/declined-copy-found-slowly.md).

## Wrong guesses

- Without that header, a provider whose copies were all released failed when it deleted them, since only bad data excused that. Excusing all silence then took a leaver's pay for an ordinary outage. Silence is now excused only once it is undisputed.
- A provider with a new, empty disk stayed failed for 21 days: its copies were still listed, so it got no trial copies. `repair` now sends it 16 of its own again.

## Cost

- A true loss waits for the archive's patience: 3 epochs, or 72 while its item has three other copies. It stays listed, and takes up its provider's room, until it is given up.
- A daemon that stops naming a copy is paid for it on its word, as for any copy that no read has met.
- A lost copy of up to 16 KiB is still restored by votes, since each voter reads all of it.
