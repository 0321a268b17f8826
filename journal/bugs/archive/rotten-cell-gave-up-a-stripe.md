# One rotten byte made repair give up ten readable files

**Found** by an independent test of stripes, by a model. A stripe at K had one bad row. `repair` advised dropping all its files, and the next death took them.

**Cause.** The packer did not read from a stripe that it took for lost. The service did not even take it for lost while the dead holders were awaited.

**Fix.** The holders of a lost stripe are the last source of each item. Damaged shards count towards what can be read, so such a stripe waits for no holder. If too few holders are left for any row, the first failed read spares the other items their wait.

**Test.** `TestTheItemsThatALostStripeStillGivesGetANewOne`.
