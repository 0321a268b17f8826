# Dropped bytes could stay in their stripe for good

**Found** by a review of the stripes and an independent test, by models. A small drop by path never reached the quarter at which a stripe is repacked.
After `drop --now`, the old stripe stayed if a large neighbour was brought back before it was retired. An interrupted `drop --now PATH` could not be repeated.

**Cause.** Only the running command knew of `--now`, and nothing went by the age of a drop.

**Fix.** The snapshots already say when each item was dropped, and now say `--now` too. A stripe is repacked if it has any dead item that no plain drop of the last 30 days explains.
`drop --now` of something that a plain drop has taken drops its items again, by their IDs.

A rota, in which each stripe has its day of the month, needs no dates. It was not taken, since a stripe whose day the service misses waits another month.

**Cost.** A stripe with any drop is rewritten, at most once in 30 days. After an upgrade, all stripes with older drops are due at once. While there are dead bytes, each survey compares the last 30 days' drop snapshots with their parents.

**Tests.** `TestTheSmallestDropLeavesItsStripeAfterThirtyDays` and `TestBytesThatWereDroppedNowLeaveThoughANeighbourReturns`.
