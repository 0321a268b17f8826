# A takedown could not finish with a home too few

**Found** by an independent test of stripes, by a model. With 3-of-6 on six daemons and one dead, `withdraw` advised a smaller code, which changed nothing. The old shards stayed listed.

**Cause.** A repack always took the old code, and no weaker stripe could replace an old one.

**Fix.** A stripe with dead bytes that no longer fits gets fewer data shards and the same number of spare ones, so the rules for replacing it stay as they are. That is limited to twice the space:
8-of-24 on 17 homes would otherwise become 1-of-17. Beyond it, a withdrawn stripe gets the code that the archive has stated, which may be weaker.

**Cost.** Such a stripe takes up to twice the space, and keeps its code when the mesh grows again.

**Test.** `TestATakedownFinishesInAMeshThatHasShrunk`.
