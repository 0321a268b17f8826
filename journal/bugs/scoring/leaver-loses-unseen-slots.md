# A provider that left or joined lost the unseen epochs that it had served

**Found by** [an independent review](../../runs/review-of-rules-7.md), by a model, before rules 7 were released.

**How it showed.** A perfect provider served through a split of four epochs, and then left. For ten epochs it got 111 of 1,000, where its six whole epochs earn 172. Those that stayed got the rest.

**Cause.** `rewards` divided the budget of all unseen slots by what each provider earned in all seen ones. That assumes that everyone holds the same bytes throughout.

**Fix.** Unseen slots are cut into slices by the bytes of their own verdict. A provider gets the part of those that it earned of its slices in the seen slots. The pay goes to the payee of the unseen epoch, under that epoch's conviction or limit on downloads.
A provider's own proofs had no way to show its slice, since a failed row states no bytes. So the verdict now has the sum of the bytes, and the bytes of rows that do not pass.
Stating every slice would have been simpler, and would have added 40,000 rows to a calm verdict.

**Cost.** A provider that held bytes only in unseen slots of the range has no rate, and gets nothing. Copies that a statement skips have no slice, so they do not lower the rate.

**Test.** `TestPromise6ASplitChangesNoPayOfProvidersThatLeaveOrJoin` and `TestAPenaltyTakesOnlyTheUnseenEpochsThatItCovers`, which fail without the fix.
