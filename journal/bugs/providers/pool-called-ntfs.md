# A Windows pool admitted copies on a missing disk

**Found by** the project's own notes on Windows.

**How it showed.** By reading: a pool such as DrivePool works on without one of its disks, and calls itself NTFS. The daemon would admit that disk's copies as lost.

**Cause.** On Windows the daemon went by the file system's name and the drive's type.

**Fix.** A volume is a plain disk only if it tells its partitions, and is as large as they are, within 2%. On any other, an absent copy is unavailable until `accept-loss`.
Asking only whether a disk is behind the volume would not do: notes in a public repository report that DrivePool shows a virtual disk of 2 TB under a far larger volume.

**Not checked** on Windows itself, or on a real pool. The test supplies the sizes. Under Wine the calls succeed and list no partition, which counts as a plain disk.
A drive with no volume name counts as a pool. That was undone once, because the test of a Windows provider failed: Wine names only the drives that it boots with, and the test added its own later. Asking by drive letter did not help. The test now adds them before Wine boots.
A pool that is by chance as large as its virtual disk is [still taken for a plain one](../../limits/disks-that-look-alike.md).

**Cost.** A volume with a quota or no name, or one that does not fill its partition, needs `accept-loss` before the daemon admits an absent file.

**Test.** `TestAPoolThatCallsItselfNTFSAdmitsNoCopyOnAMissingDisk`, `TestAPoolWithNoVolumeNameIsNoPlainDisk`.
Neither had been seen to fail, and neither compiles on the old code. So we later took each part of the fix out again. With `Fills` always true, the first fails for all three pools, whose copies are admitted as lost.
With `layout.isPlain` always true, the second fails, and the first still passes, since it calls `Fills` itself. No test covers that the code for Windows refuses a real pool.
