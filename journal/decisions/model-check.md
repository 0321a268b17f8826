# A model small enough to check in full

> The model is small enough to check in full.

## Problem

The simulation samples orderings. For promises 1 and 2 we also wanted every ordering of a small case, in a couple of
minutes. `model/epoch.pml` has four auditors, one batch, and so two possible input sets.

## What made it fit

Nothing is modelled as a channel. A sent message stays available and nobody has to act on it, which covers loss and
reordering. A liar is a constant added to every count. An auditor may prevote any valid value that its lock allows,
which covers every proposer. Each of these allows more than the product does, so what holds in the model holds for it.

| states, with one liar | seals and two rounds | three rounds |
|---|---|---|
| votes as sets of signers; timeouts as steps | 18,934,247 | 5,928,031 |
| **votes as counts; a round may be left at any time** | 1,584,089 | 177,703 |

With a lost disk all four auditors are explicit. The first version kept a backup copy of the disk, and was stopped
unfinished after three minutes. Letting the disk fall back to any lesser state, and splitting the check in two, gave 14.4
million states for seals and one round, and 7.4 million for two rounds with the product's real rule for entering them.

## What it showed

No fault in the design. It confirms a stated limit: one liar *and* one lost disk among four break a promise, so a lost
disk must count towards `f`. One that is noticed [no longer does](../bugs/auditors/forgotten-precommit.md) for promise 1. Nine broken rules are each found, in at most 1.2 million states.

It does not check liveness, forks, a second epoch, or that the Go code matches it. A crash is a step not taken or a
message lost, so it assumes that writes precede messages instead of showing it.
