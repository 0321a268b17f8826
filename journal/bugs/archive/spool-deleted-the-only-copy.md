# The service deleted a private item's only copy

**Found** by an independent test of private deposits, by a model. All three holders had lost their disks, and the verdict said so. The service then deleted the item from `encrypted/`.

**Cause.** The sweep counted listed holders, and asked no verdict.

**Fix.** It deletes an item only if [one judge](../../decisions/one-judge.md) calls it proved: the newest verdict verifies the holders, and each has just answered a read.

**Cost.** An item stays in `encrypted/` until its holders are verified, which is about three epochs for new ones, and for as long as verdicts are late. Each copy and shard costs one or two small reads.

**Test.** `TestTheSpoolKeepsAnItemUntilTheVerdictAndItsHoldersVouchForIt`.
