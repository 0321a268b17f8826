# An auditor with a slow clock charged pauses to the provider

**Found** by an independent test of a record under load, by a model. With two of four auditors' clocks slow by under a slot, about 150 of 11,200 challenges of sound daemons counted as failures.

**Cause.** An auditor goes on until its clock is a slot off, but took an order to pause only within 11 times to answer of that clock.

**Fix.** An order also excuses a read if it is fresh by the median of the peers' clocks. That alone would not do, since the median is the wrong time for a right auditor when half are slow.

**Test.** `TestAPauseExcusesAReadIfItIsFreshByThisClockOrByThePeers`.
