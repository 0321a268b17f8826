# Hard links came back apart if their device was renumbered between two imports

**Problem.** It was a known issue, left by the fix for links that several imports found.

**Cause.** A file was known by its device's number. The mount point alone would join the snapshots of a btrfs volume, which have the same inodes.

**Fix.** A record says whether the file's device was that of its mount point. If so, the mount point stands for the number.
A first version had a field for that, stored in the device's top bit. The test that a record keeps every field refused it, so the bit is now part of the field.

**Cost.** Files with several names are recorded again once. Names from two clones of a disk, mounted in turn at one place, are joined.

**What remains.** Subvolumes inside a mount, and records of earlier releases. For the former, `statfs` on each subvolume may give a lasting ID. That was not tried.

**Tests.** `TestHardLinksStayOneFileIfTheDeviceWasRenumberedBetweenTheirImports`, which changes the record and renumbers no real device. `TestKnownBugHardLinksInASubvolumeStayApartIfItWasRenumberedBetweenTheirImports` shows the rest.
