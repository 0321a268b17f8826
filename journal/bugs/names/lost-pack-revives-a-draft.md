# Giving up a lost pack published files that had been taken back

**Found by** an independent test of the fixes for lost names, by a model. An import of a private folder was interrupted and taken back. The newest pack of the names was later lost, and given up. `place` then uploaded all the private files.

**Cause.** Names under a lost node are read from an earlier root, which can be that of a draft. All names were then listed unless a change had dropped their items, and no change had ever had these.

**Fix.** A listed head's change listed all its files. So a name that is salvaged from such a head lists nothing: if its item is not in the catalog, it becomes an earlier version, with a warning.

A first version made `recover` panic, and the tester's script still passed, since nothing was uploaded. The test now recovers too.

**Cost.** None seen. The names of those files stay, as earlier versions that only the archive's key can read.

**Test.** `TestGivingUpAPackListsNoFileThatWasTakenBack`.
