# Agreement stopped for good after restarts while two input sets were on offer

**Found by** an independent test of a fix to seals, by a model. That fix was [undone](adoption-slips.md), but the cause is older.

**How it showed.** With one of four auditors down, two values became common to one auditor, and the other two restarted. Every round then split, until the first restarted too.

**Cause.** The two forgot the lower value, and settled on the other. The first took "common" for permanent, and refused any proposal above its lowest common value.

**Fix.** As a round opens, a value stops being common if fewer than a quorum still say that it is available, four units after it became so. If more than `f` honest auditors still say so it spreads again by itself, and otherwise no liar can make up a quorum. Voting and locking are unchanged.

**Cost.** None in a healthy round. It was shown in the package's virtual network, and not again on real processes without the undone change.

**Tests.** `TestSeatsThatRestartWhileTwoValuesSpreadStillDecide`. Restarts at random moments, with three different offers, did not find it in 600 seeds: the two must offer the same value.
