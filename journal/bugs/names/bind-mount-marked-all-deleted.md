# An unmounted bind mount marked every file as deleted

**Found** by an independent test of the operator's tools, by a model. `import` and `restore` exited with 0, and nothing was restored. With another folder mounted in its place, that folder was made public. `581b1067` was right.

**Cause.** A local source was known only by its volume's ID, which the bare mount point shares. A marker that had vanished was passed over if there was an ID.

**Fix.** A folder's record also names the part of the volume that is mounted, and a recorded marker must be there. A record from before has no part. So a missing file is also in doubt if the folder is now on a bind mount, or under another mount point than its record names.

**Cost.** After a marker is removed on purpose, `import` asks for `--assume-deleted` once. So does the first import of a bind mount after the upgrade, if it lacks a file.

**Test.** `TestAnotherPartOfTheSameDiskIsNotTakenForDeletions`, with pretended mounts. Real ones on ext4 were run by hand.

**The first fix had two faults,** both found by an independent test of it, by a model. A marker in a folder above the bind mount switched the check off. And a folder that a sandbox binds onto itself counted as another disk, which `df57152e` had got right.
Now a marker speaks only for the mount that it is in, and the part leaves out the names with which the mount point ends too. `TestAFolderThatIsBoundOntoItselfIsTheSameSource` shows the second.

**So had the second,** found by a third independent test, by a model. Leaving out those names made a folder and its parent the same part, if the mount point is named like the folder.
Now the record has the whole part, and two mounts are compared by both part and mount point, each without the names that they share at the end. `TestAFolderAndItsParentAreNotTheSameSourceUnderTheFoldersName` shows it.

Recording each folder's own path in its volume was rejected. A link such as `current`, which is pointed at a new folder for each release, would then count as another disk.
