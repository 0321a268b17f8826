# A restore by root left notes of damage that nobody could clear

**Found by** an independent test of the fixes to releases, by a model. Root restored a file while its copies were briefly missing. The service's user could not remove the notes, so `repair` failed for good on whole copies.

**Cause.** An earlier fix had `restore` write those notes, and root then made their folder.

**Fix.** Root gives the folder and its notes to the owner of the archive's folder, as a daemon's store already does.

**Cost.** None.

**Test.** `TestRootLeavesTheFolderOfNotesToTheArchivesOwner`.
