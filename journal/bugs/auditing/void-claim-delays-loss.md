# One liar delayed a loss by four epochs

**Found by** an independent test with faulty auditors, by a model. The liar made the true claim as each epoch began, in a batch that did not count. The provider failed meanwhile.

**Cause.** Only the oldest claim on a copy is rechecked, and others are held back for it. Nothing noticed that the verdict lacked it.

**Fix.** Batches that their verdict cannot read stay off the agenda. If a verdict neither bears out nor carries a claim that was not refuted, its subject has lapsed: only a claim that a verdict carries holds others back, and its accuser goes last for four epochs.
Claims made after a suspicion's epoch no longer hold it back beyond that epoch's verdict.

**Cost.** A fork still delays a loss by one verdict. Claims on a lapsed subject are all rechecked by all, within the same budget and cap.

**Tests.** `TestLiarsThatTakeTurnsHoldAClaimBackForOneVerdict`, `TestNothingLapsesThatTheVerdictBearsOutOrKeepsOpen` and `TestPromisesHoldAgainstForgedBatches`.

**A regression,** found by an independent test of the fix, by a model. A lapsed claim also ended the reliance on admissions of its copy, so one false claim had a provider fail
when it later owned up. Only a loss that was expected and did not come now does that. `TestAClaimThatAVerdictLackedKeepsNoProviderFromOwningUp` shows it.
