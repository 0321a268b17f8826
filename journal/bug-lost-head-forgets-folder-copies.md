# A folder's number of copies was lost with a head, and no backup brought it back

**Found by** an independent test of the clients, by a model. A folder that was to have 4 copies was trimmed to 2, after `recover` in a backup that had that very head.

**Cause.** The numbers are kept in the head, and were taken only from heads that the catalog lists.

**Fix.** A head that fills its own gap gives its numbers too, if they are the newer. Giving up a head that cannot be read says that they may be lost.

**What remains.** With no such backup, only the lost head had them. Refusing every release until a person confirms the numbers would be safe; there was no time to try it.

**Tests.** `TestABackupOfALostHeadBringsBackItsFoldersNumbers` and `TestKnownBugAFoldersNumberIsLostWithItsHead`.
