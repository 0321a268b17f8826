# The mesh stayed stopped for a revoked key or a waiting change

**Found** by an independent test of the core, by a model. After a long outage the auditors waited for the archive's word.

- If `undo` had revoked the working key meanwhile, `submit` and `vouch` still signed with it, even when given the phrase.
- If a change waited for its daily limit, nobody gave the word. The day is counted in verdicts, so it never ended. [A busy depositor](depositor-held-up-the-word.md) did the same.

**Cause.** The root signed only for marked folders. The word came only after a delivery that succeeded.

**Fix.** The root signs if there is no working key, or the auditors refuse it. The root that an unsent change replaces will do too. `submit`, `vouch`, `undo` and the service give the word whatever became of the delivery.
They refuse only if the folder lacks an adopted change, since it could then poll the wrong roster. A stopped mesh adopts nothing, so one catching up is enough.

**Tests.** `TestTheRootGivesTheWordIfTheWorkingKeyIsRevoked`, `TestAFolderThatLacksAnAdoptedChangeGivesNoWord`, `TestNoPendingChangeHoldsUpTheServicesWord` and `TestSubmitGivesTheWordThoughAChangeIsRefused`.
