# Starting again turned assigned copies into finished ones

**Superseded** by [One planner, and one test for every release](../../decisions/one-planner.md).

**Found by** an independent test of the upgrade and the operator's procedures, by a model.

**How it showed.** After `export` and `inventory`, and before the new mesh's first verdict, `release` gave up the only real copy without `--force`.

**Cause.** An inventory has no dates, and `export` wrote every holder.

**Still open.** One attempt had `export` leave out a copy that was still being made, if its item had a finished one. An independent test of it, by a model, lost 7 of 12 files that way:
the finished holder was dead, and the assigned copy was real. That is worse, so it was undone. A fix needs inventories that can say which copies are unfinished.
By the code, that alone would not do: the inventory is signed before the genesis, so its time for copying ends long before a first epoch such as 9000, and the catalog lets no later change extend it.

**Test.** `TestKnownBugStartingAgainFinishesCopiesThatWereOnlyAssigned`, expected to fail.
