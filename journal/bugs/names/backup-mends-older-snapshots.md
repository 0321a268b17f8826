# A backup mended only the newest snapshot, and undid joined drops

**Found** while fixing [the backup that lost its names](backup-loses-its-names.md). Both were known issues.

**Older snapshots.** `restore --at` gave 90 of 100 files, though a backup with the intact pack had been recovered. That pack was then deleted.
Lost names were merged into a new snapshot, and the log kept its stand-in for the pack.

Now each edit compares its log with those of the other heads in the cache. From the first pack that differs, it walks the snapshots' trees, and takes each damaged node from the other log.
The parent's key authenticates the node, so a rival's log, or another stand-in, can put in nothing wrong. The mended packs are stored as new items.
Swapping whole packs would not do: later edits join a small stand-in with other bytes, and the backup may have stand-ins of its own.

**Joined drops.** 15 dropped names came back. Only a snapshot's command tells a drop from an import, and joining a history kept its keys but not its commands.
The join now adds a key for each drop that it replays, and passes those on. Drops that were joined before this release have none.

**Cost.** While an older head is in the cache, an edit reads the packs that only it has. A mend holds the lost nodes in memory, and bringing back records adds one copy of the names to the log.

**Lost records.** If the lost pack had a snapshot's own record, nothing in the mesh leads to its tree, and the first version of this fix missed it. A snapshot whose number the history skips is now copied from the backup to the end of the log.
Taking only its record, where the log continues the backup's, was built first and failed the test: with no snapshot readable, giving up begins a new log.
A snapshot whose number was used again is not brought back, as when two histories are joined.
An independent test, by a model, showed that this holds for every snapshot of a lost head, and that `restore --at` of such a number then gave a later day's files with exit 0. There was no time to try a fix (`TestKnownBugABackupDoesNotBringBackTheSnapshotsOfALostHead`).

**Tests.** `TestABackupMendsOlderSnapshots`, `TestABackupBringsBackTheRecordOfASnapshot`, `TestARivalsLogMendsNothing` and `TestABackupKeepsADropFromAJoinedHistory`.
