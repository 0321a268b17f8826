# `place` exited with 0, and files were stored nowhere

**Found** by an independent record of requests under faults, by a model. Another machine edited a name while a depositor's `place` needed a second round. In one run 12 of 140 files were left out, with no word.

**Cause.** The packer read stale names, found no path, and left the items to the copier. The copier read the new names, and left them to the packer. Nothing tested the result.

**Fix.** Reading the names now opens the newest. Whatever the steps did, `place` also ends by asking [one judge](../../decisions/one-judge.md) about each item that its folder has imported, and each that the copier left to the packer. It starts over up to twice, and then fails for those that are not stored.

**Test.** `TestADepositIsStoredThoughAnotherFolderEditsTheNamesBetweenTwoRounds`.
