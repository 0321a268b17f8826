# A lower capacity never moved copies that had once been hashed

**Found by** an independent test of the volunteers' commands, by a model. A volunteer deleted 4 MB that it served in place. No other provider could take them, so repair wrote them into its store. After `set --capacity 1MB`, nothing moved in 17 epochs.

**Cause.** The fix in [bug-capacity-moves-hashed-copies.md](capacity-moves-hashed-copies.md) left out every copy that an inventory had ever brought.

**Fix.** A copy counts again once it has been released and placed there anew, which the chain shows, or rewritten. A rewrite signs no change, so repair leaves a note in `rewritten/`. A record in the catalog would outlast the folder, but would add an entry for each rewritten copy. It was not built.

**Cost.** One small file for each rewritten copy until it is released, and one lookup for each in every pass.

**Later.** There was no note of a rewrite by an earlier release or from another folder, or if repair was killed just after it. The archive now [asks the daemon](../../decisions/uploads-apart.md), and the notes are gone.

**Test.** `TestAHashedCopyTakesRoomOnceTheArchiveHasWrittenIt`.
