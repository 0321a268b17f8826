# A shard over `--max-bytes` was never rebuilt, in silence

**Found** by an independent test of stripes, by a model. The service logged that it left the stripe for later, and `archive status` exited with 0.

**Cause.** Work that no budget could ever cover counted as put off.

**Fix.** `repair` and the service report it as a failure, and so they do for a file whose new stripes cost more than the limit. `place` still exits with 3.

**Test.** `TestAShardThatNeverFitsTheLimitIsAFailure` and `TestRepairFailsAtAFileWhoseShardsNeverFitItsLimit`.
