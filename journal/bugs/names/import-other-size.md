# `import` and `place` accepted a file that an inventory had given a wrong size

**Found by** an independent search for ways to lose data, by a model.

**How it showed.** Both exited with 0, and `restore` failed at both holders.

**Cause.** `import` skipped an ID that was listed, without comparing sizes.

**Fix.** Hashing proves the size, so `import` and `place` correct the catalog. No change may alter a size, so one drops the item and the next lists it again with its holders. `resized.json` is on disk before the first, and any command that signs or submits finishes the job after a crash.

**Cost.** Two changes. After a crash between them, `submit` needs the key.

**Tests.** `TestHashingCorrectsASizeAndNoCrashCostsTheHolders`, `TestADropThatCorrectsASizeIsNeverSentAlone`.
