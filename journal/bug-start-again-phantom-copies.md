# Starting again turned assigned copies into finished ones

**Found by** an independent test of the upgrade and the operator's procedures, by a model.

**How it showed.** After `export` and `inventory`, and before the new mesh's first verdict, `release` gave up the only real copy without `--force`.

**Cause.** An inventory has no dates, and `export` wrote every holder.

**Still open.** One attempt had `export` leave out a copy that was still being made, if its item had a finished one. An independent test of it, by a model, lost 7 of 12 files that way:
the finished holder was dead, and the assigned copy was real. That is worse, so it was undone. A fix needs inventories that can say which copies are unfinished.

**Test.** `TestKnownBugStartingAgainFinishesCopiesThatWereOnlyAssigned`, expected to fail.
