# A borrower evaded inspections by stating that it serves nothing

**Found** by an independent test of inspections, by a model. A provider with no files let its daemon's true statement through in every third epoch, and got 30% of full pay.

**Cause.** The service tested no copy that the last verdict lists as unavailable. But in the epoch after a statement has run out, auditors draw those copies and the next verdict pays for them.

**Fix.** The service tests a copy whenever auditors may draw it. Paying a copy only after two clean verdicts would also have done, but only under new rules, and at the cost of another unpaid epoch for honest daemons.

**Test.** `TestACopyIsTestedInTheEpochThatPaysForItAgain`.
