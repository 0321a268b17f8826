# A cheat that withholds a job's input is paid

**Found by** an independent test of the project's known limits, by a model.

**How it showed.** An item's only holder had used up `--monthly-downloads`, so no auditor could fetch the input. All 20 of its wrong results were paid.

**Cause.** A re-run that gives no result accused nobody, and held no pay.

**Fix.** An unchanged daemon refuses a job whose input it could not send, and serves the inputs of those that it took. That alone did nothing about a cheat.
So rules 4 have two more claims: that a job's input is unserved, which holds all of its provider's job pay, and that a held job is right, which frees it.
Held jobs are counted in the verdict's state and paid with a later epoch's, so `rewards` needs no change.

**Rejected.** One hold for each provider: a cheat could have a right job held, cheat behind it, and then serve that one. Ignoring an auditor whose claim was refuted, as for wrong jobs:
a provider can cause that by serving everyone else. Such an auditor's claims only go last.

**Cost.** A batch with such a claim has version 3, which older `job results`, `explain` and `mirror` cannot read. Anyone can download a job's input past the monthly limit for 42 epochs.
An honest provider loses the held pay if the input stays out of reach for `cheat_epochs`. As with a conviction, verdicts before the hold have paid.

**Tests.** `TestJobPayWaitsWhileNoHolderServesAnInput`, `TestAHoldTakesMoreThanFAuditorsAndEndsUnpaidIfNoRerunDoes`, `TestADaemonServesTheInputOfAJobThatItTookOrRefusesTheJob`.
