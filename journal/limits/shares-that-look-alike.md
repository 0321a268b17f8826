# Shares that `import` cannot tell apart

Since replaced by [markers](../decisions/sources-of-imports.md).

A share shows its source, and its files with their inodes and times. In one world each file was rewritten overnight, and some were added. In another the server has put a second disk behind the share, with exactly those files.
Every answer to `import` is the same. It must go on in the first, and refuse in the second. It goes on, since no name is then marked as deleted. This does not cover an inner folder with the same inode on both disks. Its files get no check, and a checker saw names marked as deleted there.

This shows that some answer is wrong, and not which is better: refusing would cost only time, every night. A mark written on the disk would decide it, but `import` writes nothing there, and shares are often read-only.

It is no proof for local disks off Linux. Those systems have IDs of volumes, for which `import` does not ask.

**Attempt.** A build asked of every share what a card must give: one file with its old size and time, or all. It fixed the test below.
But a share with one dump that is rewritten each night was refused on each of the next two imports. `TestAFolderOfAShareMayGetAllNewFiles` and two other tests of shares failed too.
Such a user would have to give `--assume-deleted` every night, which also ends the check that the share is mounted. So it was not kept. A narrower fix was: [on sshfs an inode no longer vouches for a folder](../bugs/names/sshfs-inodes.md).

**Test.** `TestKnownBugTwoNetworkMountsWithAllPathsInCommonAreTakenForOne`.
