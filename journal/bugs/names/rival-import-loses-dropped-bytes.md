# An import that was set aside lost each file whose bytes had ever been dropped

**Found by** an independent test of the operator's tools, by a model. It followed another unsent command, and a second folder sent first. `place` and `restore` exited with 0, and gave 1 of 6 files.

**Cause.** A rival's files are dated at the last change that the two chains share. That was taken from the change after which an import began. If that was itself a rival it counted as 0, so the files came before every drop.

**Fix.** `Store.LastShared` follows the changes in `catalog/rivals` back to the chain. If one has been deleted before the names are joined, it still gives 0, with a warning for each file: a drop is never undone.

**Cost.** It reads one header for each rival change.

**Test.** `TestAnImportThatIsSetAsideKeepsBytesThatWereDroppedBeforeIt`.
