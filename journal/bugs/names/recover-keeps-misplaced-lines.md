# `recover` kept damaged lines that still decode

*Superseded by [manifest-checksums](../../decisions/manifest-checksums.md).*

- **Found by** an independent test of the fixes, by a model.
- **Showed:** with a block of the manifest repeated in another place, `recover` exited 0, names were listed twice, and `restore` failed.
- **Cause:** merging relies on rising paths, and nothing checked them.
- **Fix:** a missing or falling path in the folder's manifest is damage, for every command. `recover` leaves out the lines on both sides of each seam, since a seam can join one line's path to another's ID, sorts the rest, and merges the mesh's names. Stored names that are out of order are sorted.
- **Cost:** a manifest that is out of order is mended in memory. Sound lines beside a seam come back only if they were stored in the mesh. Merging reads stored names once more.
- **Still open:** lines have no checksum, so a changed bit that keeps the order leaves an extra name or version.
- **Also open,** from a test of the fix by a model: a manifest that was sorted in another order is nearly all seams, so 20 of 22 names that were not in the mesh were left out, where they used to stay. The old file is kept. The fix stays, since wrong names were worse: `TestKnownBugMendingAReorderedManifestLeavesOutSoundLines`.
- **Tests:** `TestRecoverMendsAManifestWhoseDamagedLinesDecode`, `TestNamesThatWereStoredOutOfOrderAreMergedInOrder`, `TestKnownBugRecoverKeepsADamagedLineThatIsInOrder`.
