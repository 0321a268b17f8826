# Held pay of a provider that leaves

> The last reports settle the held pay of a provider that is retired or emptied.

## Problem

The next verified row settles held pay, and a provider that is retired or emptied never gets one. It forfeited all. So liars could cost a perfect
provider its last epochs by disputing them, against promise 6, and any split just before a move did the same.

| option | what goes wrong |
|---|---|
| pay all that is held | A provider that died in a split, and was then removed by hand, is paid. |
| go on auditing it until it is verified | It may have deleted its copies, and a split could hold up the archive's changes. |
| **let the last reports decide** | Chosen. It needs no new field: the rows have the counts. |

## The rule

The last row with more than `f` reporters has an honest one among them. It stands in for the verified row, for the epochs up to its own.

- A pass pays, although it is unverified.
- So does a disputed failure, unless every reporter accuses. A dead provider with liars that vouch for it can give the same row as a slandered one, and promise 6 decides that tie.
- The first retired row counts, since its reports were made before the verdict that retires the provider was out. So one that died in a split and is then
  retired is seen dead, and gets nothing. Later rows do not count, since it may shut down.

Epochs after that row have no evidence at all, and are the same for a live provider and a dead one. Nothing is paid for them. An emptied provider may be given
copies again, so its share stays held for that verdict.
