# On Windows, a restore could mix a folder with the one whose short name it has

**Found by** reading, when [folders that differ in case](restore-mixes-folders-by-case.md) were fixed.

**Cause.** `restore` asked whether two names were one folder only if they differed in case or Unicode form.

**Fix.** It compares any two that have the same inode. Spelling is left only for disks that give no inodes. It costs one `stat` for each folder.

**Test.** `TestAFolderIsNotEnteredUnderASecondName`, which gives one folder two names itself. It has not run on a disk with short names.
