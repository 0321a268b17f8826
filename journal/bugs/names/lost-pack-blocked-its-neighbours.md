# A lost pack blocked the folders beside its own

**Found** earlier, and listed as a known issue. An edit writes whole nodes, so its pack also has the paths that sort next to those that it changed. Losing it blocked those, and `import --anew` then gave them up.

**Cause.** A snapshot did not say which paths it had changed, so no reader could trust the snapshot before.

**Fix.** Each snapshot has an optional field with a few stretches that hold all its changes. A scan that meets a damaged node reads the node's other keys from the snapshot before, step by step.
`import --anew` copies those into the new snapshot, and only the changed stretches become gaps. A dropped path lies in a stretch, so it never comes back.

**Cost.** A snapshot grows by two paths for each stretch, of which one pass of an edit makes up to eight. An edit that is scattered over more folders covers what lies between them. Snapshots of earlier releases have no stretches.
Importing a neighbour still needs `--anew`.

**Tests.** `TestALostPackBlocksNoFolderBesideItsOwn`, `TestALostPackBringsBackNothingThatItsEditDropped` and `TestAScanOfADamagedTreeGivesTrueRecordsAndLosesOnlyChangedKeys`.
