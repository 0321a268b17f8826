# `prune` deleted what `provider hash` had just listed

- **Found by** an independent search for losses, by a model.
- **Showed:** the store had old, released uploads of the same bytes. After `hash` and `prune`, 10 of 10 items in the inventory were missing.
- **Cause:** `hash` makes no link where the store has a file of its own, and `prune` then deleted that file.
- **Fix:** `hash` notes the original in `v1/state/originals`, and `prune` puts the link in the copy's place.
- **Cost:** a small file for each item that is both uploaded and hashed.
- **Test:** `TestHashedDataIsStillServedOnceAnOldUploadOfItIsPruned`.
- **Options that lost:** renewing the copy's time only delays the loss by `--keep`. Replacing it at once gives up a confirmed copy for a file that its owner may edit.

- **A regression,** found by an independent test of the fix, by a model. The link was made even if the original had been deleted since, and the daemon then took its disk for absent. The original is now hashed first: `TestPruneMakesNoLinkToAnOriginalThatIsGone`.
