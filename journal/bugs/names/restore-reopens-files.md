# A restore in place opened files to more users

**Found by** an independent test of the fixes to `restore`, by a model. Without `--overwrite`, it gave back an access control list that had been removed. It also replaced an intact file that had two names by one in the restoring user's group.

**Cause.** Lists were compared only if the existing file had one. And owners are not recorded, so nothing looked at them.

**Fix.** An imported list counts as opening a file, unless the group and the others already have all that it can grant. So does another default list on a folder. An intact file's replacement takes its owner and group, and it is not made a link to a file with others.

**Cost.** Those files are reported and left, and need `--overwrite`.

**Tests.** `TestRestoreGivesBackNoAccessThatWasRevoked`, `TestAnIntactFileKeepsItsOwnerAndGroup`.
