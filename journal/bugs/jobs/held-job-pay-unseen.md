# Nothing told a provider that its job pay was held

**Found by** a model, while it added [holds](cheat-withholds-input.md). It was a known issue.

**Cause.** Only the next verdict read the section with the holds.

**Fix.** A provider's account has its row of [`job pay`](held-job-pay-lost.md), with a proof. `explain`, `show account` and the explorer show it. They do not name the input.

**Cost.** One more question, and only of a verdict that holds some job pay.

**Tests.** `TestItSaysThatJobPayIsHeldOrForfeited`, and `web/verifier/test/jobpay.test.ts`.
