# A dead provider was only disputed while most runs were unasked

**Found by** an independent test of rules 4 and of their automatic raise, by a model.

**How it showed.** Three of five providers had lost everything. A fourth was off for five epochs, was never repaired, and was paid for all five.

**Cause.** The fix for [late returns](late-return.md) spares silence after a break. With most runs unasked every slot counts as a break, and every verdict is thin, so the sparing never ended.

**Fix.** An auditor that never asked most runs spares no single provider. The history checker agrees.

**Cost.** In such an epoch a late return is judged as under rules 3.

**Tests.** `TestPromise4RunsThatNobodyAsksSpareNoDeadProvider`, `TestAnAuditorThatNeverAsksMostRunsIsToldFromOneThatReturns`.

A break in every epoch had the same effect, until [rules 6](dead-paid-after-break.md).
