# A provider that came back was paid by the score of its outage

**Found by** an independent test of pay, by a model.

**How it showed.** A provider passed all 280 reads of its first epoch back, in which two auditors restarted, and got 3% of the others' pay. One that was retired in an outage and admitted again lost up to three epochs' pay.

**Cause.** Only a verified pass straight after a failure replaced the score. An unverified pass claimed its held share by the old one. Retirement cleared the count of failed epochs, and kept the score.

**Fix,** in rules 6. A provider that passes unverified after a failure has a score of 1 until a verified row sets it. So clients no longer rank it last either. One that is admitted again starts as a newcomer.

**Cost.** Being retired and admitted again clears a middling score. Only the archive can do that.

**Tests.** `TestAProviderThatReturnsUnverifiedIsPaidInFull`, `TestAReadmittedProviderStartsAnew`, and the seeded `TestAProviderIsPaidLikeItsEqualsForEachEpochThatItServedAndForNoOther`.
