# Starting again from a backup published dropped files

**Found by** an independent test of the operator's tools, by a model. A private folder was imported, backed up with the archive's folder, and dropped. After the key was lost, the manual's steps for starting again uploaded all its files.

**Cause.** Without the key, `recover` fetched the catalog and left the names as they were. The new chain knew nothing of the old one's drops, and listed every name.

**Fix.** Without the key, `recover` removes the names whose items the catalog has dropped since.

A first fix listed no name that the new archive's inventory lacked. But an export has no row for an item without a copy, so that also set aside files that were imported and not yet placed.

**Cost.** One pass over the names. A backup that is used without `recover` cannot know of later drops.

**Test.** `TestStartingAgainFromABackupListsNoFileThatWasDroppedSince`.
