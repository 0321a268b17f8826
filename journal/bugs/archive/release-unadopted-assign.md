# `release` counted on an assignment that no verdict had adopted

**Found by** an independent test of [the time for copying](../auditors/due-before-adopted.md), by a model.

**How it showed.** An `assign` stayed unsent for longer than `copy_epochs`. `release` then gave up the item's only real copy without `--force`, and `get` failed.

**Cause.** The archive judged its own newest version by the verdict's postponements, which cover only adopted changes.

**Fix.** Its commands also put off whatever later changes assign. It costs a read of each such change's header.

**Test.** `TestReleaseCountsOnNoAssignmentThatTheVerdictHasNotAdopted`.
