# More than three times a provider's plan can arrive in one slot

**Found by** the project's own runs, which [counted 3.1 to 3.3](spending-rechecks.md) at the busiest provider.

**Cause.** An auditor counts a read in the slot in which it leaves, and never exceeds three for a run. One that leaves near the slot's end arrives in the next, whose room may be used in full.
The test shows that in virtual time. We did not check that it explains all of the excess on real processes, where a datagram that is sent again also arrives twice.

**Not fixed, and not tried.** Reads that are still unanswered as a slot begins could be charged to it too. That would have to cut contests, which protect a slandered provider,
and where silences outlast slots it would charge most silent reads twice. Over an epoch the excess is at most the reads that were under way as it began.

**Test.** `TestKnownBugAProviderGetsOverThreeTimesItsPlanInASlotOfArrival`, which is expected to fail.
