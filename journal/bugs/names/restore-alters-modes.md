# Restoring in place changed the modes of what was there

**Found by** an independent test of import and restore, by a model. Putting one file back took the set-ID bits off every folder and intact file, and opened files that had been made private since the import. It said nothing.

**Cause.** `restore` set the whole mode of all that it met, though set-ID bits are never restored.

**Fix.** Those bits stay on what existed, unless the new mode lets more users run the file. Without `--overwrite`, a file or a folder with contents that is more private than the imported one is reported and left.
So that an interrupted restore does not leave such files itself, a file gets its permissions before its name, and a folder before its contents.

An independent test of the fix, by a model, found three faults in it, each now mended with a test in `restore_existing_linux_test.go`. An access control list that shut a user out was still removed. A resumed restore took its own read-only folder for a private one. A target named `link/..` was not surveyed.

**Cost.** Permissions are set twice. Opening what was made private needs `--overwrite`.

**Tests.** `TestRestoringInPlaceKeepsSetIDBits`, `TestOnlyOverwritingOpensWhatWasMadePrivate`. `TestRestoreChangesNothingThroughAHardLink` relied on a private file being opened. Its file now has mode 0444 in place of 0400, and its checks are the same.
