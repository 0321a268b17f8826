# The last release's `rewards` underpaid a leaver under rules 6

**Found by** an independent test of [the pay for a last epoch](last-epoch-unpaid.md), by a model. It was a regression.

**Cause.** Rules 6 held a leaver's pay, and then cleared the flags that say so. The first answer was to teach the new ledger to guess them from shares and bytes, which no released program does.
A statement has a held share only beside a flagged row, so `rewards --provider` left that pay out even in the new program.

**Fix.** A leaver's row keeps `unverified` and `disputed`, and the ledger is again that of the last release.
A retired row cannot show a pass that every reporter accuses. If held pay waits for such a pass, the row says `passing` for that verdict, and takes no jobs.
An independent test of the record of requests, by a model, showed the same for a dispute after a late return, so that row keeps its standing too (`TestPromise6ALeaverThatReturnsLateIsPaidWithItsNextPass`).

Making the old program fail was not built. It reads the same tables as old daemons and clients, which must go on.

**Cost.** A retired row can be flagged, and counts among the disputed in the totals. A flaky leaver with held pay is retired a verdict or two later.

**Test.** `TestTheFourthReleasesRewardsReadALeaversRow`.
