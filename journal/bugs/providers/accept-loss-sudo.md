# `accept-loss` did not bring a provider back, under sudo or for a bucket

**Found by** an independent test of providers and connectors, by a model.

**How it showed.** Run as root, it made `v1/items` root's, and every upload failed. An emptied bucket's daemon asked for the command, which had no `--bucket`.

**Cause.** New folders belonged to whoever ran the command, and only a folder had a way to record the operator's word.

**Fix.** Every folder that root makes in a store goes to the owner of its parent, in `hash` too. The operator's word is a flag in the store's
[identity](unmount-in-upload.md), which a bucket has as well.

**Cost.** None.

**Tests.** `TestFoldersThatRootMakesAreTheStoreOwners`, which needs root, and `TestAnEmptiedBucketComesBackOnceThatIsAccepted`.
