# Starting again turned assigned copies into finished ones

**Found by** an independent test of the upgrade and the operator's procedures, by a model.

**How it showed.** After `export` and `inventory`, and before the new mesh's first verdict, `release` gave up the only real copy without `--force`.

**Cause.** An inventory has no dates, and `export` wrote every holder.

**Fix.** `export` leaves out a copy that is still being made, if its item has a finished one. `place` then makes it anew.

**Cost.** An export no longer has every row of the catalog. Copies that are marked lost are still exported, and found again by the new mesh's audits.

**Tests.** `TestAnExportPassesNoUnfinishedCopyForASpareOne`.
