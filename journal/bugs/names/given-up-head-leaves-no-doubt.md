# After a head was given up whole, `restore` gave the snapshot before and exited with 0

**Found by** the author of [the record of gaps](given-up-names-leave-no-trace.md), a model, from the code.

**How it showed.** A test got 1 file of 2, with no failure. Another lost a pack, then the pack with the record of that loss, and got 85 of 100.

**Cause.** A gap was recorded only for the stretches of a readable head's paths. An unreadable head shows no stretches, and an unreadable record of gaps was taken for an empty one.

**Fix.** Both now record a gap of all paths. An import of a folder ends the doubt for that folder. A backup that has that very head ends it for all, and brings back the gaps that the head had.
The gap only records doubt: names come from the backup as before.

**Cost.** After such a loss, `restore` gives its files but exits with 1, and `publish` refuses, even for folders that lost nothing. The history's root is at the end of the log, so losing the last pack is enough.
A flag in the head could spare archives that never had a gap, but would change the head's format.

**Left.** What an earlier release gave up has no record.

**Tests.** `TestRestoreFailsAfterAWholeHeadIsGivenUpUntilAnImportOrABackupMendsIt` and `TestASecondLostPackDoesNotHideTheFirstLoss`. Both failed before the fix.
