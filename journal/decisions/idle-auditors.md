# Winning tickets show that an auditor read what it reports

## Problem

An observation is two bits, and nearly all are passes. An auditor can report them without asking, or copy a peer's, and agree
with everyone. The check has to cover 58,000 reads in a few bytes, since 3,000 batches share 25 MB.

## Options

Only the last was built; the others' costs are calculated.

| commitment | bytes a batch | what goes wrong |
|---|---|---|
| a bit of each read's hash | 7,250 | 22 MB an epoch |
| a Merkle root, opened where peers ask | 32, and 550 for each opening | needs a shared random choice made after the root, a second round, and leaves kept across restarts; an auditor that does not open may only have crashed |
| a Merkle root, opened where its own hash says | the same | the auditor changes a leaf until the openings fall on the few reads it made |
| a list of the reads whose salted hash is small | about 30 | chosen |

The last is a lottery. The salt comes from the VRF seed and the bytes are fixed by the item's ID, so there is nothing to grind.
An auditor that reads a share of its ranges finds that share of the winners. Listing too few is visible to scoring with no
reads at all. A made-up winner passes a peer's test once in 3,600, and the peer's bytes are verified, so no provider can frame
an honest auditor.

The cost is one SHA-256 of each answer, and one read for each peer's batch: 0.5% more reads.

## Wrong guess

An idle auditor can list only ranges that nobody can read, so unreadable tickets must count for something. The first rule was
six unreadable and none readable. By calculation, providers with a fifth of the runs that refuse repeated ranges would then,
with 99 liars, get 1% of honest auditors called idle each epoch. Now it takes three tickets from each of five batches, and an
auditor that was itself cut off forgets its counts.

## Result

A third of the liars listed no tickets, a third guessed, and a third copied an honest auditor's results and tickets. All of
them accused every honest auditor. The counts are in [claims-and-votes.md](claims-and-votes.md): every liar was found in every
epoch, and no honest auditor ever was.
