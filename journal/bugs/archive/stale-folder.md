# An out-of-date folder restored an old tree, and founded anew without newer items, in silence

**Found by** an independent test of the archive's commands, by a model.

**How it showed.** With all auditors up, `restore` from a backup gave 12 of 17 paths old or not at all, and `found --anew` left out 13 placed items. Both exited with 0.

**Cause.** Neither asked the auditors, since both must work without them.

**Fix.** Both ask, and refuse if the auditors hold a change that the folder lacks. `restore` also merges stored names that the folder lacks, or refuses. If too few auditors answer they say so and go on. `--stale` serves where a thief signed the newer changes.

**Cost.** Both wait up to ten seconds for auditors that hang. Founding anew after a thief has signed needs `--stale`.

**Tests.** `TestAFolderLearnsThatItIsOutOfDate`, `TestWithoutTheKeyACopiedFolderIsKnownToBeCurrentOrNot`, `TestImportAndDropKeepTheStoredNamesAndABackupIsNotTakenForCurrent`.
