# Duplicates on absent disks were lost, unlinked or awaited for ever

- **Found by** an independent test of the daemon, by a model, in three forms. Two were regressions of the [last fix](duplicate-loses-hashed-copy.md).
- **How it showed:** `accept-loss DEAD` removed links into another disk that was only unplugged. A copy on an unmounted disk was admitted lost when a duplicate that had been hashed later was deleted. And rot in a duplicate of a deleted folder could never be accepted.
- **Cause:** only the linked file had a stamp. The last fix added a second list, of files that a link stood in for, which depended on the order of events. `accept-loss` did not know that list, and blamed the link for its entries.
- **Fix:** that list is gone. Each hashed file is noted with its folder's stamp, and a linked copy is lost only when all those folders prove themselves. `accept-loss` judges each file by its own folder. It forgets those in the dead one, and moves their links to a duplicate, also one whose disk is absent. A folder that was renamed and hashed again is known by its stamp.
- **Cost:** after a whole folder of duplicates has been deleted, a loss of the other file needs `accept-loss` with that folder, once. `accept-loss` reads whole each duplicate in a folder that has no stamp. An earlier release cannot read the new notes, so its `prune` links no duplicate in a deleted copy's place.
- **Test:** those in `absent_duplicates_test.go`. `TestAHashedCopyIsLostOnlyWithItsLastDuplicate` had asked for a loss while the unlinked duplicate's folder was missing, which is the second form. It now asks for that after `accept-loss`.
