# After a lost pack was given up, `restore` gave part of a folder and exited with 0

**Found by** reading the code. A test then got 85 of 100 files, and no more after `recover` in an intact backup.

**Cause.** Giving up writes the readable names as a new tree, which looks whole. The old head counts as taken in, so a backup's copy of it was passed over.

**Fix.** The history records each stretch of paths that could not be read. `restore` gives what there is and fails, and `publish` refuses, for a path that such a gap touches. A later import or drop of that path ends the doubt.
A folder that has the whole head fills the gaps, but for paths that were imported or dropped since.

| option | why not |
|---|---|
| Mark the records of the folders | A folder's own record may be the one that is lost. |
| Let the backup also take names away | An unsent import's names could go with them. So a gap stays open if it has a name that the lost snapshot had dropped. |

**Cost.** While a gap is open, `restore` reads the whole history. The folder just before a gap is in doubt too, since nothing shows where its names ended.

**Not covered.** Gaps that an earlier release made have no record. A head that is given up whole, and a second lost pack, got [a fix of their own](given-up-head-leaves-no-doubt.md).

**Tests.** `TestRestoreFailsForAFolderThatLostNamesUntilItIsImportedAgain` and `TestAnIntactBackupBringsBackLostNamesUnlessTheyWereDroppedSince`.
