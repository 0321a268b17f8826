# A folder's number of copies was lost with a head, and no backup brought it back

**Found by** an independent test of the clients, by a model. A folder that was to have 4 copies was trimmed to 2, after `recover` in a backup that had that very head.

**Cause.** The numbers are kept in the head, and were taken only from heads that the catalog lists.

**Fix.** A head that fills its own gap gives its numbers too, if they are the newer. Giving up a head that cannot be read says that they may be lost.

**What remains.** With no such backup, only the lost head had them. A build treated the numbers as unread until one was set again. That ended the known bug's test, and the tests of lost heads still passed.
But unread numbers stop releases, and an archive that has no folder with a number has no command to confirm that. By reading, its moves would wait for ever. So it was not kept.

**Tests.** `TestABackupOfALostHeadBringsBackItsFoldersNumbers` and `TestKnownBugAFoldersNumberIsLostWithItsHead`.

**Also left.** A backup's numbers are taken only as a whole, and only if none was set since. An independent test of the fix, by a model, found that (`TestKnownBugALaterNumberHidesThoseOfALostHead`).
Adding the missing folders was not tried: it could bring back a lower number that was removed on purpose.
