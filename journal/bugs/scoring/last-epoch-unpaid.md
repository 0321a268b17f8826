# Retiring a provider took the pay of its last epoch

**Found by** an independent test of pay, by a model.

**How it showed.** A provider passed all 280 reads of an epoch and ran 24 jobs. It was retired late in that epoch, and got nothing.

**Cause.** Its row was retired by the newest version of the catalog, and not by the one that was audited.
The same mistake was in the bytes: released ones were paid only as far as in the last epoch, which is not at all after a failure, though auditors still drew them.

**Fix,** in rules 6. A retired provider is judged and paid for as long as the plan gives it runs, and for the bytes that auditors drew from.
Its row still says `retired` at once. Leaving it `passing` was simpler, but clients would have gone on using it for two epochs.

An independent test of this fix, by a model, found that a disputed leaver was still unpaid, since a retired row had no such flag. It now [keeps its flags](old-rewards-underpay-leaver.md) (`TestPromise6ALeaverThatIsOnlyDisputedIsPaid`).

**Cost.** A retired row can have a share, which code that reads rows must not rule out.

**Tests.** `TestARetiredProviderIsPaidForTheLastEpochServed`, `TestAProviderIsPaidLikeItsEqualsForEachEpochThatItServedAndForNoOther`.
