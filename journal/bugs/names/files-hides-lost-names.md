# `archive files` exited with 0 while names were lost

**Found by** a tester's lead, by a model, and confirmed by the test below. After a part of the names was given up, a script could take the shorter list for the whole.

**Cause.** `restore` and `publish` asked whether a folder has a gap in its names, and `files` did not.

**Fix.** It prints what it has, then asks the same question, and exits with 3.

**Cost.** After the loss of a whole head, `files` with no folder exits with 3 until a backup fills the gap. Nothing shows which folders that head had.

**Test.** `TestFilesExitsWith3WhileItsListMayLackNames`.
