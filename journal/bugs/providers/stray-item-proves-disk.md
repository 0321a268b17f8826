# A stray item, or an empty disk, passed for a disk inside the store

- **Found by** a test of [an earlier fix](unmounted-fan-lost.md), by a model.
- **Showed:** one of the folders in `v1/items` is a mount point, and its disk is absent. Its copies counted as lost once another program put an item into the bare folder. So they did under an empty disk, if neither had a stamp.
- **Cause:** two guesses. Any item that belonged there was taken for a move of them all, and an empty disk with no stamp for the one that had none.
- **Fix:** both are gone. The daemon writes a random ID to each such disk, in `disk-id`. Only the stamp or that ID proves the folder. The ID moves with a copy of the files.
- **Cost:** a move that leaves out that file needs `accept-loss` before the folder takes uploads. A disk with no stamp that was never writable proves no loss.
- **Test:** `TestOnlyItsOwnDiskOrACopyOfItProvesAFan`, with a played table of mounts.
