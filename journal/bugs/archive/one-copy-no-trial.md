# With one copy of each item, an emptied provider could never pass again

**Superseded** by [Absence is not loss](../../decisions/absence.md).

**Found by** an independent test of rules 4 and of their automatic raise, by a model.

**How it showed.** After three runs of `place --copies 1`, a sound provider that repair had emptied still held nothing, and stayed failed.

**Cause.** Rules 4 keep its failure until it passes on trial copies. Those must be spare, and such an archive made none.

**Fix.** `place --copies 1` gives it its trial copies as second copies.

**Cost.** Up to 16 items for each such provider have two copies from then on. A run with a limit on bytes makes none.

**Tests.** `TestWithOneCopyOfEachItemTrialCopiesAreExtra`.
