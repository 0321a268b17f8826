# A backup that was to bring back lost names lost them too

**Found by** an independent test of recent fixes, by a model. After names were given up, `recover` and `place` in a backup exited with 0 and deleted its intact pack, the last copy.
If the backup was one snapshot old, `restore` then gave 0 of 400 files. If the folder had been imported again, the files that only the archive had were missing, with exit 0.

**Cause.** A gap was filled only from the very snapshot that was given up, and a later import counted like a drop. The cache then let go of the pack, which no head needed.

**Fix.** Without that snapshot, the last one that both histories have gives the names, and the gap stays open. Paths that were dropped after it are left out, as are files that no provider holds.
Under a later import, lost versions come back as earlier or deleted ones. The snapshot's command tells a drop from an import.

Keeping every pack while a gap is open was not tried: an import ends the doubt but closes no gap, so the cache would grow for ever.

**Not covered.** The pack itself is not stored again, so `restore --at` still lacks those names. A drop that came by joining another folder's history has no command, so its names come back, as deleted if it followed the loss. [A later fix](backup-mends-older-snapshots.md) covers both.

**Tests.** `TestAnOlderBackupBringsBackLostNamesButNoDroppedOnes` and `TestABackupBringsBackLostNamesThatALaterImportFoundGoneAsDeleted`.
