# Importing a backup of the archive's folder published the keys to all its names

**Found by** an independent test of backup and restore, by a model, as a suspicion. A unit test confirmed it.

**How it showed.** `import` skipped the backup's `archive.key`, and listed `names/*.head`. That file has the keys of the trees, whose packs are public.
`names-index/list` has such a key too, and `manifest.jsonl.converted` has old names in the clear.

**Cause.** The search knew only the seeds of key files.

**Fix.** It also knows the start of those three files, by contents, so it finds them renamed or inside tar and zip. The file itself is skipped, and one that contains it is refused.
A head has no signature. It is known by its size field, and by lengths further on that must agree. `place` searches before it uploads, so a file that is listed but not yet placed is held back too.

**Not taken.** A mark in new heads, which would miss every existing backup. Going by file names, which misses packed backups.

**Cost.** Three more scans of each byte that is imported or placed. `BenchmarkHash` in `intake` shows it.

**Tests.** `TestABackupOfTheArchivesFolderPublishesNothingThatOpensTheNames`, `TestAPackedBackupThatOpensTheNamesIsRefused`.
