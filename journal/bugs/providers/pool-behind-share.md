# A pool behind a share had its copies admitted as lost

**Problem.** The [fix for pools](pool-member-admitted.md) knew five of them by name, and took every other file system for one disk.
A pool that is reached through NFS, SMB or a virtual machine has the share's type. Copies on its unmounted disk were admitted as lost.

**Cause.** The default was a guess in the harmful direction.

**Fix.** The list is turned round. `provider/volume` names the file systems that sit on their own disks, and so give an error when one is missing.
On any other, an absent copy is unavailable. macOS now makes the same test.

More stores now depend on `accept-loss`, so its effect had to outlast a restart. The accepted copies join the withheld ones, which were saved already, and their separate set is gone.

| option not taken | why |
|---|---|
| Add NFS, SMB and 9p to the list of pools | The same guess, for the next type that nobody listed. |
| Absence never proves a loss | A file deleted from ext4 is certainly gone. It would wait for the archive's patience, and many of them would fail the provider. |
| A marker file beside each item | The pool chooses the disk for each file, so the marker says nothing of the item's disk. |

**Cost.** A file that is really deleted from a share is replaced only after the archive's patience, or after `accept-loss`.

**Tests.** `TestAbsenceProvesALossOnlyOnAFileSystemThatIsKnownToBeWhole` and `TestALossThatWasAcceptedOnAShareOutlastsARestart`. They name the type, and mount nothing. The code for macOS was compiled and not run.
