# `provider check` with a mistyped name found no problems

**Found by** an independent search for lost data, by a model.

**How it showed.** With all 10 items gone it printed "No problems in 0 items", and exited with 0.

**Cause.** The name only filtered the inventory's rows.

**Fix.** A name that matches no row is an error.

**Cost.** None.

**Tests.** `TestCheckingUnderANameThatTheInventoryLacksFails`.
