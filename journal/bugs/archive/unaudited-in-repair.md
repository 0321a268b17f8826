# A provider under repair was hardly challenged, so it passed while down

**Found by** an independent test of standings and pay, by a model. A provider that was down for 60% of three epochs met 15 to 35 of 280 challenges, passed and was paid.

**Cause.** Nothing was asked of a provider with as many known losses as the plan has copies. The losses included released ones, which the plan no longer had. The test for an only copy compared the same two counts.

**Fix.** `Agenda.Remaining` looks at the plan's own copies, and both places use it.

**Cost.** Where the counts leave doubt, a look-up for each copy until two intact ones are found. The result is kept until the plan, the verdict or the losses change.

**Test.** `TestAProviderUnderRepairIsChallengedInFull`.
