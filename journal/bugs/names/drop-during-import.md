# A file whose item was dropped during its import was never stored

**Found by** an independent test of the operator's tools, by a model. An inventory had listed the item. Another folder dropped it while the import ran, and the service fetched that change. `import`, `place` and `repair status` exited with 0.

**Cause.** An edit decides what to list by the catalog at its start. Before signing, it looked only for a newer head of the names, and the drop of an item with no name makes none.

**Fix.** With the folder held, it reads the changes since its start, and fails if they dropped the item of one of its new names. The next import lists it. Listing it at once could undo a later drop.

**Cost.** That import must be run again. An edit reads the changes that came while it ran.

**Test.** `TestAnImportFailsIfAnItemThatItFoundListedIsDroppedMeanwhile`.
