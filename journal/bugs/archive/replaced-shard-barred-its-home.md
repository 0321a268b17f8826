# A replaced shard barred its home for good

**Found** by an independent test of stripes, by a model. With 3-of-6 on seven daemons, one rotten shard and one death ended all rebuilding.

**Cause.** The old copy was released only above the threshold, which took the rebuild that it blocked.

**Fix.** A stripe that is to be rebuilt gives up any second copy of a shard that has an audited good one. That lowers no count.

**Cost.** The rebuild still waits until the replacement has been audited, 18 epochs.

**Test.** `TestAReplacedShardFreesItsHomeForARebuild`. `TestAStripeSparesNoShardThatItNeeds` forbade every release at the threshold. It now forbids all but those of shards that keep an audited good copy.
