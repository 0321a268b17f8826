# Signing, delivering and repairing from the archive

> The archive applies a change with the auditors' code before it signs, and uploads before it lists.

## Problem

The chain of changes cannot be edited. A change that auditors refuse, or can never adopt, blocks every later one. And a
catalog that lists a copy which does not exist gets a good provider failed, while one that releases a copy too early
loses data.

## Decisions

- **The archive applies a change with the auditors' own code before it signs.** Checking only on submission would leave
  a signed, unusable change at the head of the archive's chain. Every rule therefore depends on the chain and the genesis
  alone, never on a clock or a verdict.
- **Upload first, list afterwards.** Listing a copy with time to make it would leave it unaudited and unpaid for 24
  epochs, and would need a second change. So that path is kept for providers who copy by other means. A crash between
  upload and signature loses nothing, but wastes the uploads since the last change, which `prune` then never deletes. So a
  change is signed every 20,000 items or ten minutes. The count alone let one crash waste a whole run of large files. A bound of
  100 GB would have made 60,000 changes of a full archive, however fast its link.
- **Release one old copy for each new one confirmed,** in the same change. An item that could not be repaired stays on the
  list. When nobody else has room, the lost copy is overwritten where it is.
- **Check the source before blaming a provider.** A file that changed since its import makes every provider refuse the
  upload. Hashing it first costs one more read, and keeps three such files from striking out a good provider.
- **A copy is gone after three failed epochs.** A reboot that spans the end of an epoch fails two. This is reasoning, not
  a measurement of real outages, so it is a flag.
- **A change names an epoch only when it needs one.** Stamping each with "now plus two" was the first idea, but then one
  command on a machine with a wrong clock would hold back all later changes. Only `assign`, `inventory --copying` and
  `params --from-epoch` depend on the archive's clock now, and a later change passes over one that is not due
  ([scheduled-parameters.md](scheduled-parameters.md)).
- **Rewards round once, over the whole range.** Rounding each epoch would pay nothing, ever, to a provider whose hourly
  share is under the smallest unit.

## What failed

- A new auditor first took change 1 only from the genesis's archive key, which keeps strangers from planting a chain. But
  a mesh founded anew after any key rotation could then never get its catalog, and that is exactly the recovery from a
  stolen key. Dropping the check would let the retired key plant a rival change. Now the archive shows the headers newest
  first, and the pinned root vouches for each (`TestARetiredKeyCannotPlantAChainInANewStore`).
- Uploads had no time limit, since items can be any size. A provider that accepted and never answered would have hung a
  repair. The limit is now on time without progress.
- Choosing the emptiest provider from one heap meant stepping over every small, full provider for every item. Full ones
  now wait in a second heap, by the room they have left.

- `--max-bytes` was shared out before any copying. Items whose only holder is dead come first, so they took all of it on every
  run, and nothing that could be repaired was. A copy that fails now gives its bytes back.
- Repair asked each holder once, and a copy confirmed lost not at all. But a loss may be one flipped bit, so two copies with
  different damage were given up although every group survived in one. Holders are now asked round and round while any gets further.
- Two minutes without progress also covered the time after the last byte, in which a daemon on a bucket sends the item on to S3.
  That put a ceiling on its items: 1.5 GB at 100 Mbit/s. It now has a further second for each MiB.

A limit on the size of files stood in for a full disk, in the archive and its providers at once. Of 104 runs of `import`, `place`,
`move` and `repair` under 26 limits, 89 met theirs. None listed a copy that was not there or lost one, and a second run finished each.

## Inventories

Rows arrive in any order, and 36 million of them take 1.9 GB in memory. They are spread over 64 temporary files by the
first bits of the hash, and each is sorted alone. `auditmesh archive inventory` took 73 s, 155 MB of heap and 773 MB
resident for a 3.2 GB CSV of the full catalog, on one core of a busy AMD EPYC virtual machine.

A size is a whole number, which settles most of what `1.234` or `1,234` means without asking for a locale. Only `512.000`
is ambiguous, and it is accepted once the file has shown what its separator is. Exponents are refused, because a
spreadsheet has already thrown digits away, and a wrong size would fail every holder.

Of 99 generated variants of a CSV and a JSON Lines sample (encodings, separators, titles, number formats, damage), none
was misread silently. Three that keep the content were refused: exponents, on purpose, and provider names with decomposed
accents in each format, which are now accepted.
