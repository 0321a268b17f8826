# Data that had moved to another disk was never admitted lost

- **Found by** a test of [an earlier fix](duplicates-on-absent-disks.md), by a model. It was a regression of that fix.
- **Showed:** hashed data was moved and hashed again. A file that was then deleted stayed only unavailable.
- **Cause:** the old file stayed noted as a duplicate, and its deleted folder looked like one on an unplugged disk.
- **Fix:** `hash` also notes the stamps of the folders above, up to the mount point. A duplicate is not awaited if one of those still has its stamp, and no longer holds the next one down, under any name.
- **Cost:** one small file for each hashed folder, and one read of it for each hashed file. A duplicate's folder that was moved elsewhere on its disk, and not hashed again, counts as deleted, as a moved file does.
- **Left:** an old disk that is taken out [looks unplugged](../../limits/disks-that-look-alike.md). A folder has no such notes until this release has hashed it, or on macOS, where a stamp names no file system.
- **Tests:** `TestDataThatMovedToAnotherDiskIsAdmittedLostWhenDeleted`, `TestAFolderCountsAsDeletedOnlyIfItsDiskIsStillThere`.

Comparing only the file system's ID in the old stamp would need no new notes. But an unmounted bind mount leaves a folder on the same file system.
Forgetting the duplicates that are absent when `hash` runs would bring back the loss of copies on an unplugged disk.
