# A takedown missed stripes that were retired before the archive started again

**Found** by a model, while it fixed takedowns. Daemons that had not yet pruned such a shard went on serving it.

**Cause.** Only the old chain says which stripes an item once lay in, and an export has only the newest catalog.

**Fix.** At its first verdict of each mesh, a daemon lists its store. It treats each shard that the verdict does not place there as an [upload that was never listed](../../decisions/unlisted-shards-after-a-takedown.md), so any takedown closes it.
It waits until the audited catalog is no older than that verdict's, so no challenge is refused. The same step covers unlisted shards that a daemon took before it was upgraded.

Exporting the retired stripes was rejected. Every later catalog would have to carry them, and an export by an earlier release would still lack them.

**Cost.** One listing of the store, and one download of the daemon's placements, for each mesh.

**Test.** `TestATakedownClosesTheShardsThatOnlyAnEarlierMeshHasPlaced`. It replaces an expected failure that looked for the shards in the notice.
