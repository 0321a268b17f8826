# `provider hash` exited 0 before its links were on disk

- **Found by** an independent test under power cuts, by a model.
- **Showed:** after a cut within 5 s of the end, up to 434 of the 2,000 items in the inventory were not in the store.
- **Cause:** links were never synced, on the ground that the next run mends them. Nothing told the operator to run it again.
- **Fix:** the 256 folders of links are synced before the inventory gets its name.
- **Cost:** up to 256 syncs a run.
- **Test:** `TestHashingEndsOnlyOnceItsLinksAreSynced`.
