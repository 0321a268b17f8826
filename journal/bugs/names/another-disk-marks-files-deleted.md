# Another disk at a mount point was taken for the deletion of all its files

**Found by** the fix in [bug-empty-volume.md](../providers/empty-volume.md), which left it open. An independent test of backup and restore, by a model, showed it on real mounts.

**How it showed.** With another disk mounted, or one stray file under an unmounted volume, `import` exited with 0, and `restore` gave 0 of 20 files. The other disk's files were listed for upload.

**Cause.** A record had its mount point, but nothing of what was mounted there.

**Fix.** A folder's record has a stamp of its disk: the file system's ID, and the inode and birth time of the mount's top. If that has changed, the folder is left out whole, and `import` exits with 1.
A stamp can also change innocently, as for a snapshot or a replaced disk. So a disk is accepted if it has one of the very same files, by inode and times, or all of them with their sizes and times.
Where stamps say nothing, as between two network mounts, off Linux, or for records of the last release, a disk was at first refused only if none of its files was left; see also [shares that the last release imported](../scoring/wrong-share-after-upgrade.md).
A device without birth times, such as a FAT card, needs one file with its size and time, since cameras reuse names.

**Two later finds,** by an independent test of this fix, by a model. A folder imported from the second disk passed as proof that the first was there.
Files in an inner folder with another stamp no longer count (`TestAFolderImportedFromAnotherDiskDoesNotVouchForIt`). A file imported by its own path has no such record, and still did.
And the fix refused an untouched share whose files all had new names. A share's stamp got a hash of its source, such as `server:/dumps`, and one with the same source needed no proof.
That was wrong. A later independent test, by a model, put another disk behind the same share, and its files were made public. From outside the two cases look the same, so a source now only tells shares apart
(`TestAShareIsToldApartByItsSource`), and a share that has none of its old files needs `--assume-deleted`.

**What remains.** Two network or FUSE mounts whose sources do not tell them apart are taken for one if they have a file of the same path, or both have the inner folder that is imported.
Asking as much of them as of a card would refuse every share whose files are all rewritten daily. [A later fix](../providers/part-vouches-for-disk.md) narrowed that.

**Cost.** The first import after the upgrade records every folder again. A replaced disk whose files have changed too needs `--assume-deleted` once, and so does a card whose files have all changed.

**Tests.** Those in `import_disk_test.go`. They stand in for mounts with folders.
