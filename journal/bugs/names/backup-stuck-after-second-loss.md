# A backup of a lost head was stuck if a pack had ever been given up

**Found by** an independent test of the clients, by a model. `recover`, `place` and `import` all failed in an intact backup, and `restore` gave 0 of 20 files.

**Cause.** Taking in a history compares it with the last snapshot that both have, and read that only from the other history's log. There it lay partly in the stand-in for a lost pack.

**Fix.** Such a snapshot is put together in a temporary file, from both logs. What neither has is left out, so those names count as new, and none is lost.

**Cost.** Joining two histories compares their trees once more. A name that neither log has for that snapshot can come back though it was dropped.

**Test.** `TestABackupOfALostHeadIsTakenInAfterAnEarlierLoss`.
