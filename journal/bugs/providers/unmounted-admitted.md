# The copies on an unmounted or swapped disk were admitted lost

**Found by** three independent tests, by models: of verdicts, of providers, and of faults reported against similar systems.

**How it showed.** With one stray file under the mount point of a hashed disk, all 20 of its copies were admitted. Two daemons whose disks came up in each other's
places admitted all that they held.

**Cause.** Any name beside a link's target counted as proof of its disk, and any store that had items counted as the right one.

**Fix.** Swapped stores fail the [identity](unmount-in-upload.md). Nothing may be written on a hashed disk, so `hash` notes for each link a stamp of
its folder: inode, birth time and file system. If the stamp differs or was never noted, a file that was first hashed in the same folder must verify.

**Cost.** One small file for each link. If a folder is replaced by one with none of its files, the daemon waits for `accept-loss` before it admits them. So
it does for a link of an earlier release that `hash` has not seen since, if no file in its folder is left. A disk that was never hashed, and has one of the same
files at the same path, passes for a copy of the disk.

**Tests.** `TestAHashedDiskMustProveItself` and `TestSwappedStoresAreNotEachOthersUntilThatIsAccepted`.

**Not taken.** Device numbers change between boots, and stamps alone would refuse a restored disk. One note for each folder would be replaced by a run of
`hash` on the bare mount point.

**A regression,** found by an independent test of the fix, by a model. The loss of a file that an earlier release had hashed alone in its folder was never admitted, since nothing could vouch for the folder.
If the file is still there, another such folder on its file system now can: `TestAnEditedFileThatAnEarlierReleaseHashedAloneInItsFolderIsLost`.

**Two more finds,** by the same test. Swapped disks passed if they had one file in common, or if their file system gave all disks one stamp, as exFAT through FUSE does.
A folder with the stamp of one that was hashed elsewhere is now refused, and an inode alone is no stamp: `TestSwappedDisksAreNotProvedByAFileThatBothHave`, `TestAnInodeAloneIsNoStamp`.

**A regression** of that, found by an independent test of the fix, by a model. On FUSE, an edited file that was alone in its folder was no longer admitted. Another folder on its disk now vouches for it: `TestAnEditedFileAloneInAFolderWithNoStampIsLost`.

**One more find.** Swapped FUSE disks that also shared a file still passed. Asking most of a folder's files to verify was not taken, since a large real loss would then go unadmitted.
Now a file is not admitted while it lies at its own path on another hashed disk: `TestSwappedDisksWithNoStampsAreNotProvedByAFileThatBothHave`.

That hid a real loss if the other disk had a backup at the same path. A disk that lacks a neighbour which is in its place now counts as a backup: `TestABackupAtTheSamePathOnAnotherDiskHidesNoLoss`.
A backup of the whole folder cannot be told from a swap where stamps fail. The copy is then unavailable, and hashing the backup links it again.

With one such disk absent and the other in its place, the absent one's copies were still admitted. A folder that holds a file which another hashed disk has lost from the same path now admits nothing:
`TestADiskWithNoStampsThatIsInAnAbsentOnesPlaceAdmitsNothing`. While that lasts, real losses there are only unavailable.

If three such disks each moved up a place, and had equal file names, the third had a file of that name and the rule missed it. It now goes by content: `TestDisksWithNoStampsThatEachMoveUpAPlaceAdmitNothing`.
That also matched a shared file that had been edited in its place, and hid the other disk's real losses, as a test of the fix showed. So none of that folder's files may be in place: `TestEditingAFileThatTwoDisksShareHidesNoLoss`.
One more file that the other two disks share then counts as in place, and the absent disk's copies are admitted again, as the next test showed. That is open: `TestKnownBugASecondSharedFileHidesThatDisksHaveMovedUpAPlace`.

**Superseded** in part by [Only proof marks a copy lost](../../decisions/proof-of-loss.md), which keeps the stamps and removed the proofs by other files.
