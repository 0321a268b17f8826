# The theft alarm missed the release of a last copy

**Found** by an independent test of the alarm, by a model. A thief ran `release --force` for every holder of two files. The webhook said that they could not be read, but named neither the key nor `undo`.

**Cause.** The service looked only at changes that drop items or delete records.

**Fix.** It also counts an item that a change lists with no holder, if that had one before, and has neither a copy nor a stripe now.

**Cost.** The service reads each change that lists items once more. For items that are not placed yet it looks up the version before, or reads the chain back if the folder no longer has that.

**Test.** `TestReleasingALastCopyRaisesTheWarningUnlessTheItemHasAStripe`.
