# Restore mixed two folders whose names differ only in case

**Problem.** Under Wine, `restore --overwrite` of `Dir/a` and `dir/a` left the bytes of `dir/a` in `Dir/a`, and counted both as restored.

**Cause.** Restore compared a file's name with the disk's spelling, but not the names of its folders.

**Fix.** Restore refuses a folder that it has already entered under another spelling, and reports its paths. It asks the disk whether the two are one folder, so disks that tell case apart get both.
Comparing with the disk's spelling would also refuse a folder that the user made, or whose accents the disk has recoded.

**What is left.** A folder that is named like another's 8.3 short name is not caught.
Under Wine 8, a file that loses the race to its twin leaves its hidden `.part` file, because Wine lacks the call that Go deletes it with. With Go's fallback for that call, the part is deleted.
