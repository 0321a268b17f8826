# `explain` said that a coded item is not placed on a holder of its shard

**Found** by an independent test of the clients, by a model, while `show item` listed that provider with a failed shard.

**Cause.** It asked only for the item's whole copies.

**Fix.** It explains the provider's shard, and prefers one that does not pass.

**Test.** `TestTheHolderOfAShardIsExplainedByThatShard`.
