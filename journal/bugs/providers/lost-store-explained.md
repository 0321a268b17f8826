# A lost store was explained by a lack of reports

**Found by** an independent test of the explorer, by a model.

**How it showed.** After `accept-loss` of a whole store, `explain` and the explorer said that "only 0 auditors reported on it", and suggested that its address was out of reach.

**Cause.** Auditors do not ask for lost copies, and neither text had that case.

**Fix.** Both say so when nobody challenged a provider that has findings and no passing copy.

**Tests.** `TestALostStoreIsExplainedByItsLosses`, and three rows of `testdata/reasons.json`, which holds both texts to the same reasons.
