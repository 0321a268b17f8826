# `restore` changed, merged and split hard links

- **Found by** an independent search for losses, by a model.
- **Showed:** restoring into a `cp -al` snapshot took the live file from mode 600 to 644. Files of two disks with equal inode numbers and times became one. `--overwrite` turned three names of a damaged file into three files.
- **Cause:** attributes were set on whatever file was there. Names were grouped by a stamp that has no device or content. A taken name was fetched, never linked.
- **Fix:** a file that has other names and needs other attributes is replaced by a copy. Names are grouped by stamp, content and device. A link is made under a hidden name and renamed into place.
- **Cost:** such a copy is fetched again.
- **Test:** `TestRestoreChangesNothingThroughAHardLink`, `TestRestoreKeepsApartFilesOfTwoDisksWithOneStamp`, `TestOverwritingKeepsHardLinksTogether`.
