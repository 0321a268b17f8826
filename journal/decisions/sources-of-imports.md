# What `import` believes about a disk

**The problem.** Three wrong results had one cause: `import` believed what a mount said of itself.

- Two files of equal size and time swapped names behind an rclone mount. Their inodes looked unchanged, so neither was read, and `restore` gave the wrong bytes with exit 0.
- Two shares with the same paths were taken for one. The code compared sizes, times, inodes and the times of parent folders, with a special case for each kind of mount that a test had broken.
- Two machines made from one disk image imported the same path. The second marked the first's files as deleted.

**The decision.** Times and inodes are trusted only on a list of local file systems. A folder's record names its source: the volume's own ID, a marker file, or neither.
A missing file is marked as deleted only if the source is known to be the same, and this folder of the archive has found that file itself. Otherwise the folder is left as it was, and the user is asked once.

| option | result |
|---|---|
| Tell cloned machines apart by host name or machine ID | A clone can have both. |
| Take an unchanged file of the same import as proof that the disk is the one that was imported | Unsound: a file from the image has the same inode and times on both machines, and the first machine imports it together with its own. Dropped before it was built. |
| Write a mark to the source at each import | Sources are often read-only, and an archive must not alter a deposit. |
| Keep in the archive's folder which imports it has seen (`imports-seen.json`) | Chosen. A copy of that folder lacks all that came after the copy, which is exactly what it must not delete. |
| Let a share with no marker delete names, since its snapshot "says only what was at that path" | It would have turned an unmounted share or a swapped card, which the old guesses caught, into deletions. It may replace files, but asks before it deletes any. |

**Costs.** A share is read whole at each import unless `--trust-times` is given. After `recover`, the first import that finds a file gone asks once.
A copy of a disk no longer passes for it without a marker. A clone that has every path of the other machine still replaces those files, which stay as earlier versions.

**Not run.** XFS, F2FS, ZFS, Btrfs and APFS were not mounted. XFS and F2FS report a device number as their ID, so they are named by the inode and time of birth of the mount's top folder.

**Sparse files.** `restore` writes every block of zeros as a hole, and does not record at import which files had holes. That also serves what earlier releases imported. A file that was allocated in advance comes back sparse.
