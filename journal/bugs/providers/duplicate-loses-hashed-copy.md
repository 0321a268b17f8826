# Deleting a duplicate got an untouched hashed file admitted lost

- **Found by** an independent test of the daemon on real processes, by a model.
- **Showed:** a provider hashed two folders with the same film, and deleted it from the second. The daemon admitted the film lost.
- **Cause:** an item has one link. A later run, or an upload, replaced it and kept no record of the first file.
- **Fix:** the store notes the other files, in `v1/state/originals` or in a bucket beside the link. Before it calls a copy lost, the daemon reads those whole and links one that is right. `hash` and `accept-loss` do the same, since a stock server has no daemon. A link that the operator removed is not brought back.
- **Cost:** a synced write for each duplicate, up to 16 for an item. The copy is unavailable while its duplicate is read. A bucket gets one more listing for each read of a lost copy. Duplicates that an earlier release hashed are known only after another run.
- **Test:** `TestAHashedCopyIsLostOnlyWithItsLastDuplicate`, and the others in `duplicates_test.go`.
- **Options that lost:** keeping the first link while it is sound reads that file in every run, and breaks a stock server whose data was copied to a new disk, hashed there and then deleted from the old one.
- **A test of the fix,** by another model, found that the daemon forgot an unmounted disk once a duplicate had taken over, and admitted the copy lost when that was deleted. It now notes the absent file and its folder's stamp in `v1/state/awaited`, and that folder must prove itself too before the copy is lost. `hash` clears the note, and so does `accept-loss` in effect, once the duplicate is gone. Until then, rot inside such a duplicate makes the copy unavailable, and not lost. The first test had asked for a loss after the linked file's whole folder had vanished, which cannot be told from an unmounted disk; it now asks for that after `accept-loss` (`TestLosingADuplicateThatStoodInForAnUnmountedDiskLosesNothing`).
