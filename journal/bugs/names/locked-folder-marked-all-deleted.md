# A locked fscrypt folder had all its files marked as deleted

**Found** by an independent test of the operator's tools, by a model. `import` exited with 1, but `restore` then gave no file and exited with 0.

**Cause.** A locked folder lists scrambled names, and says that the true ones do not exist. That was taken for proof.

**Fix.** An encrypted folder whose first file cannot be opened for want of a key is unreadable as a whole. Asking the kernel for the key's status would miss keys of the first version of fscrypt, which can be in a process's own keyring.

**Cost.** One more `statx` for each folder.

**Test.** `TestALockedFolderStaysAsItWasLastImported`, with a pretended lock. A real one on ext4 was run by hand.
