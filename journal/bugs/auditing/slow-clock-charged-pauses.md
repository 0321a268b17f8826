# Auditors with wrong clocks charged pauses to the provider

**Found** by an independent test of a record under load, by a model, in two forms. After all auditors' clocks jumped 400 s ahead, sound daemons were failed in up to 15 rows of six verdicts.
With two of four clocks slow by under a slot, about 150 of 11,200 challenges counted as failures. Both runs inspected every 4 s.

**Cause.** An auditor goes on by its steady time after a jump, and until its clock is a slot off. But it took an order to pause only within 11 times to answer of the system's clock.

**Fix.** An order excuses a read if it is fresh by the system's clock, the steady time or the median of the peers' clocks. None would do alone: the median is the wrong time for a right auditor when half are slow.

**Test.** `TestAPauseExcusesAReadIfItIsFreshByAnyTimeThatMayBeRight`.
