# `import` refused an sshfs share that was only remounted

**Found by** a tester's lead, by a model, and confirmed with Debian's sshfs and a local `sftp-server`. After a remount, a folder whose files all had new names was refused. One with an unchanged file, or with all its paths, was not.

**Cause.** A folder inside a share was known by its inode. sshfs numbers inodes in the order of their first use, so the folder had 3 before the remount and 6 after it.
The reverse is worse: the first folder that is used gets 2 on any disk, and then its files got no check.

**Fix.** On sshfs a folder is known by the modification time of the folder above it. Neither a remount nor the folder's own files change that. On the real share, the remounted folder is now imported, and one with its old inode on another disk is refused.

**Cost.** If the folder above has changed, no file is unchanged and one is gone, `import` needs `--assume-deleted`, even with no remount. A folder is recorded again when the one above it changes.

**What remains.** A disk that the server mounts at the imported folder itself has the same folder above it. Other FUSE drivers number their inodes like sshfs, but many make up the times of folders, so they were left alone. See [shares that look alike](../../limits/shares-that-look-alike.md).

**Test.** `TestAFolderOnSSHFSIsKnownByTheTimeOfTheOneAbove`.
