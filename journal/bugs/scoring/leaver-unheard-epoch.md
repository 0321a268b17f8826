# A sound leaver lost held pay across an epoch with too few reports

**Found by** an independent test of rules 6, by a model.

**How it showed.** A provider returned late after an outage, so its row was disputed, with every reporter accusing, and its pay was held. It left. The auditors were split for all of the next
epoch, and it passed the one after. It got nothing for the first epoch, while a provider that stayed through the same faults was paid.

**Cause.** The row of the split said `retired`. Ledgers settle at such a row, by the last counts with more than `f` reporters, and those were all accusations.
[The earlier fix](old-rewards-underpay-leaver.md) kept a leaver's standing only in rows with more than `f` reporters.

**Fix.** A leaver's row with `f` reporters or fewer keeps its standing too, if its last row was neither verified nor retired, and no report in it is known to speak for it.
The ledger is unchanged, so the last release's `rewards` agrees. Once the plan gives the provider no runs it is retired, whatever is held.

Keeping only disputed rows was the first idea. It misses an unverified pass that every reporter accuses, which lost its pay in the same way.

**Cost.** Such a leaver is shown as retired a verdict or two later.

**Tests.** `TestALeaversHeldPayWaitsThroughAnUnheardEpoch`, and the seeds with storms in `TestAProviderIsPaidLikeItsEqualsForEachEpochThatItServedAndForNoOther`.
A first form of those seeds paid a provider that stayed for a dead epoch right after the split, with or without the fix. Its simulated auditors never asked a failed run again,
so the outage was disputed as a late return. They now report the second failure.

**Still open.** If the row that every reporter accuses is the last in which the leaver is heard, no verified row follows, and its held pay is lost:
`TestKnownBugALeaverAccusedByAllInItsLastEpochLosesHeldPay`. No fix was built. A disputed row of that kind may be a dead provider's, so it must not simply be paid.
A new ledger could pay the unverified pass, but the last release's would then disagree. Auditing the leaver for longer would settle both, and needs it to keep its copies.

**Later.** [Rules 7](../../decisions/pay-for-what-was-seen.md) hold no pay for storage, so a leaver has none to lose: `TestALeaverThatAllAccuseInItsLastEpochKeepsWhatItEarned`.
