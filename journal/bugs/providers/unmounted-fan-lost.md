# Copies on an unmounted disk inside `v1/items` were admitted lost

- **Found by** an independent test on real processes, by a model.
- **Showed:** three of the 256 folders were mount points of a second disk. While that was unmounted, its copies were marked lost.
- **Cause:** the store's identity proves only the disk that it lies on.
- **Fix:** the daemon notes each such folder that it sees mounted. While one is bare, its copies are unavailable and it takes no upload, until `accept-loss`.
- **Cost:** each health check looks up 256 names. A disk that was unmounted before this release first saw it is not known.
- **Test:** `TestACopyIsNotLostWhileTheDiskOfItsFanIsUnmounted`.
- **A test of the fix,** by another model, found that `hash` put links into the bare folder, which then passed for the disk. `hash` now stops there, and the same test covers it. An item that another program put there [did the same](stray-item-proves-disk.md).
