# Two small faults of the archive's commands that are open

**Found by** readings of the code, by models. No fix was tried.

**The earliest epoch.** Commands print that a change takes force two epochs after the present one at the earliest. In the grace before a cutoff the last epoch's verdict can still adopt it, which is an epoch sooner.
Test: `TestKnownBugTheEarliestEpochIsOneTooLateJustBeforeACutoff`.

**Names with outer spaces.** A provider may have one, but inventories trim every cell, as spreadsheets need. Test: `TestKnownBugAnInventoryCannotNameAProviderWithOuterSpaces`.
