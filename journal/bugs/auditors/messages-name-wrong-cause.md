# Two messages gave advice that could not be followed

**Found by** an independent test of the fixes to the archive's commands, by a model.

**How it showed.** `get PATH` on a folder without its key advised `--archive-secret`, which `get` lacks. By a thin verdict, `release` said that a provider had an item's only copy, though the other was sound.

**Cause.** The first message is shared with commands that have the flag. The second did not tell a copy that is bad from one that was not verified.

**Fix.** The first names `archive recover`, and the second says to wait. They cost nothing.

**Test.** `TestAThinVerdictVouchesOnlyForTheProvidersThatItVerified` checks the second. The first changes only words.
