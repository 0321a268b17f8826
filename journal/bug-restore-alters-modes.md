# Restoring in place changed the modes of what was there

**Found by** an independent test of import and restore, by a model. Putting one file back took the set-ID bits off every folder and intact file, and opened files that had been made private since the import. It said nothing.

**Cause.** `restore` set the whole mode of all that it met, though set-ID bits are never restored.

**Fix.** Those bits stay on what existed, unless the new mode lets more users run the file. Without `--overwrite`, a file or a folder with contents that is more private than the imported one is reported and left.
So that an interrupted restore does not leave such files itself, a file gets its permissions before its name, and a folder before its contents.

**Cost.** Permissions are set twice. Opening what was made private needs `--overwrite`.

**Tests.** `TestRestoringInPlaceKeepsSetIDBits`, `TestOnlyOverwritingOpensWhatWasMadePrivate`. `TestRestoreChangesNothingThroughAHardLink` relied on a private file being opened. Its file now has mode 0444 in place of 0400, and its checks are the same.
