# A store on two disks took no copies on the second, and freed none

**Found** by an independent test of daemons, by a model. With some of the folders `v1/items/XX` linked to another disk, every upload there failed, while the daemon said that it was ready.
Released copies there were never deleted. One such folder that was a mount point stopped the pruning of all copies with a higher ID.

**Cause.** Drafts and copies that are set aside were kept in `v1/items`, and no rename crosses disks. The search for copies followed no link. And the first error ended a run.

**Fix.** A second draft is made in the folder that it is for. A copy on another disk is set aside in its own folder, after a note in `v1/items/aside/elsewhere`, so that recovery need not search every disk.
The search lists each of the 256 folders by its path. A run goes on after a copy that cannot be set aside.

**Cost.** Deleting a copy on another disk takes three more syncs. `--min-free` still looks only at the store's first disk.

**Test.** `TestUploadsReachAnotherFileSystemThanTheScratchFolders`, which now makes each folder a disk, and `TestACopyOnALinkedDiskIsPrunedAndIsPutBackAfterACrash`. Both simulate the second disk.
