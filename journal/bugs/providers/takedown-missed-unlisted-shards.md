# A takedown missed the shards of a killed `place`

**Found** by the manual's own list of limits, and shown by an independent test by a model. A depositor's `place` was killed after its uploads. `withdraw` exited with 0, and a daemon went on serving the file in the clear from an unlisted data shard.

**Cause.** A notice names only the shards that the catalog or the withdrawing folder knows of.

**Fix.** A daemon notes each shard that it is given until a verdict places it, and a takedown closes all those. [The decision](../../decisions/unlisted-shards-after-a-takedown.md) has the options and the cost.

**Tests.** `TestAfterATakedownOnlyTheirSenderCanReadShardsThatWereNeverListed` and `TestATakedownClosesTheUploadsThatMayHaveItsBytesUntilTheyArePlaced`.
