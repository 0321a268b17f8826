# `place` reused a part of the names that had no copy left, and then no name could be recovered

**Found by** an independent test of the archive's commands, by a model.

**How it showed.** Both holders of one part were gone. `place` said that it had stored the names, and `recover` got 0 of 40,014.

**Cause.** `place` took a listed holder for a good one. `repair` had no source for sealed items. A merge was all or nothing.

**Fix.** `place` reads every item that it reuses, and makes all copies anew of one that no holder gives. `repair` stores the names again if the verdict leaves one of their items no readable copy. A merge takes in the parts that it can read, and still fails.

**Cost.** Each `place` seals the whole manifest and downloads it once, even if nothing has changed.

**Tests.** `TestAnItemOfTheNamesThatHasNoCopyLeftIsMadeAnew`, `TestALostPartCostsOnlyItsOwnNames`.

**Not taken.** Going by the verdict alone in `place`. It is epochs late, and there is none before the founding or during an outage.
