# A daemon forgot takedowns

**Found** by an independent test of providers, by a model. A daemon served a withdrawn shard again after its disk had been away for one change, and all withdrawn files after a restart with a new genesis.
A review had also calculated that a takedown of 1,000 stripes made each daemon probe its store 80,000 times at every change, for 30 days.

**Cause.** The daemon kept only the shards that its store had, and took an absent one for pruned. It discarded the list of another mesh.

**Fix.** It keeps every withdrawn ID, and refuses a shard unless the catalog places it there. It looks for a shard once, and again only after an upload or a refused read.
With another genesis the old list stays in force, but gives way to what the new mesh places. So an archive that goes back behind a thief's takedown gets its files served again.

**Cost.** About 100 bytes for each withdrawn shard, for good. A placed shard whose disk was away at the takedown fails its challenges until the verdict after the first of them.

**Tests.** `TestAWithdrawnShardIsRefusedWheneverItsDiskIsThere`, `TestAnotherMeshEndsARefusalOnlyByPlacingTheCopy` and two beside them.
`TestAShardThatComesAfterItsNoticeIsRefusedToo` now tells the list of the upload, and no longer expects a shard that the store lacks to be served.
