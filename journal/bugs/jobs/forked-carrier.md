# A carrier's fork failed a provider that had owned up

**Found by** an independent test of the fixes against faulty auditors, by a model.

**How it showed.** The auditor that carried an admission forked, so the verdict lacked it. The provider owned up again through an honest one, and failed that epoch all the same.

**Cause.** Once an admission had lapsed, auditors went on drawing its copies whoever carried the next, since liars could take turns.

**Fix.** An auditor that hears an admission of a lapsed copy carries it too, and stops drawing the copy if it has room for that. It relies on its own batch, so liars gain nothing.

**Cost.** Every auditor carries such an admission once. The copies are still drawn for about a slot, between the verdict and the next admission, which can fail a provider that has lost many.

**Test.** `TestAProviderThatOwnsUpAgainIsNotFailedForItsCarriersFork`. With 14% of the copies gone, 144 challenges failed before, and 5 now.
