# The inspector took a lost change for a pardon, and crashed on a lost newcomer

**Found** by an independent test that followed up leads, by a model. A conviction that lost a race to a depositor's change freed the cheat and erased the evidence. A note about a newcomer whose listing had lost a race made the service panic.

**Cause.** The inspector assumed that the chain only grows. It compared changes by number, and kept providers by ID.

**Fix.** It keeps the root of the change that listed a sanction. If the chain no longer has that change, what is due is signed again. An entry has its provider's name, and starts afresh if the ID is another's. Notes and the results of tests count only for providers that are still listed.

**Cost.** About 100 bytes more of notes for a provider with a sanction.

**Tests.** `TestAConvictionThatLosesARaceIsSignedAgainAsItWas` and `TestANewcomerThatARivalRemovesLeavesNothingBehind`.
