# Hard links that were imported on different days came back as separate files

**Found by** an independent test of backup and restore, by a model.

**How it showed.** Five daily folders that shared ten files came back as 50 files.

**Cause.** `restore` grouped names by a stamp whose time of change moves with each new link. The first name was not marked as linked at all.

**Fix.** It groups by device, inode, item, time of modification, permissions and attributes, after a first pass that finds the linked files. Every file now records its device. For older records the mount point stands for it.

**Not taken.** Leaving out the device. Snapshots of one btrfs volume have the same inodes under one mount, and would be joined wrongly.
The file system's ID was not tried in its place: older records lack it, and XFS derives it from the device's number.
So if the device's number changes between two imports, their names stay apart until a folder above both is imported. [A later fix](hard-links-after-reboot.md) narrowed that.

**Cost.** `restore` reads the folder's names once more before it starts.

**Test.** `TestHardLinksThatSeveralImportsFoundAreRestoredAsOneFile`.
