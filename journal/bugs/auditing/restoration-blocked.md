# One liar kept repaired copies lost for good

**Found by** an independent test with faulty auditors, by a model. The liar claimed the copies restored as each epoch began, naming another chunk than the loss's.

**Cause.** A verdict drops such a claim. The agenda went by provider and item, so auditors confirmed it, and never made the right one.

**Fix.** The agenda neither rechecks nor waits for a restoration that the verdict will drop. One in a void batch [lapses](void-claim-delays-loss.md) like any claim.

**Cost.** None.

**Tests.** `TestARestorationOfAnotherRangeHoldsNothingBack` and `TestLiarsThatTakeTurnsHoldAClaimBackForOneVerdict`.
