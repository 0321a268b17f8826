# A new archive wanted 0 copies

**Found** by an independent trial of a newcomer's week, and an independent record of requests, by models. The service never uploaded the first import, `archive status` called it unreadable, and a depositor could not place first.

**Cause.** Only `place` knew the default. The others took the number from a catalog with no holders. A depositor's `place` tried to store the default, which its key may not.

**Fix.** Every command takes the default while no item has whole copies, and stores it once there are items. A depositor stores none. Shards no longer count when the number is read from the catalog, since a depositor's first stripes would have made it 1.

**Test.** `TestAnArchiveWithNoWholeCopiesWantsTheDefaultNumber` and `TestADepositorMakesTheFirstDeposit`.
