# A copy with an unreadable block kept passing

**Found by** a model that tried faults reported against similar systems.

**How it showed.** One flipped bit on btrfs gave a read error. `provider check --full` and `get` met it, but the daemon never admitted the copy, and nothing was repaired.

**Cause.** The daemon knew only missing files and wrong bytes as losses. Any read error was the store's trouble, and said nothing of the copy.

**Fix.** After an I/O error the daemon drops the file from the system's cache and reads at eight places in it. If the disk serves six and fails the block again, the block counts as wrong bytes, with the usual second look.
That look now goes on after the reader has hung up, since a bad sector takes longer than a reader waits. A disk that fails every read marks nothing.

At first one readable byte was enough. An independent test of that, by a model, had a dead disk under a FUSE layer, whose cache still held each file's start: 8 of 8 intact copies were admitted.

Six of eight then missed a small file, of which one block is a large part, as a further test showed. In such a file fewer are enough: `TestOneBadBlockOfASmallFileIsDamage`.
That brought the FUSE fault back for small files, as the next test showed: 60 of 60 intact copies were marked lost. So fewer are now enough only on a file system that has no cache but the system's: `TestASmallFileThatALayerHasPartlyCachedIsNotDamage`.
That left 3 of the 60, whose first two-thirds were cached. Below a layer the file's last byte must now be readable too.
A further test put ext4 on a loop device, whose cache the type does not show: 20 of 60 small intact files were admitted, where the second version admits none. Asking for a readable byte after the bad one everywhere would
bring back the small rotten file that is never admitted, which is worse than a needless repair of a dead disk's copy. That stays open: `TestKnownBugASmallFileWhoseStartIsCachedBelowItsDeviceIsDamage`.

**Cost.** None for sound reads. A file whose end and three-quarters are cached below such a layer can still be taken for damaged: `TestKnownBugAFileThatALayerHasCachedButForOneBlockIsDamage`. A copy with little that is readable, which on FUSE, NFS or ZFS can be a small file with one bad block, or one whose last block is bad, is left to the auditors, whose challenges of it fail. So are all read errors on macOS, which cannot drop a file from its cache.

**Test.** `TestOnlyABlockThatAResponsiveDiskFailsAgainIsDamage`.

**Superseded** by [Only proof marks a copy lost](../../decisions/proof-of-loss.md), which removed these probes.
