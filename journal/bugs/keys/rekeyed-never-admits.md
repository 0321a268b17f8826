# After a change of key, a daemon admitted nothing for an hour

**Found by** an independent test of standings and losses, by a model.

**How it showed.** A daemon that started with its new key before a verdict had adopted it admitted none of 40 lost copies.

**Cause.** It looked for its key again only after an hour, or when the number of providers changed.

**Fix.** It looks again in each verdict that adopts a change.

**Cost.** A daemon that is not listed fetches one whole table for each such verdict.

**Tests.** `TestADaemonFindsItsNewKeyInTheVerdictThatAdoptsIt`.
