# A thief's link still hid a folder after the undo

**Found** by an independent test of `undo`, by a model. A depositor's stolen key imported a link in the place of a subfolder. After the undo, `restore` exited with 0 and lacked that folder's files. A folder in a file's place made it fail.

**Cause.** The undo kept the thief's new paths as current. It compared each only with the same path, and `scans` and `scans/` are two.

**Fix.** An addition becomes an earlier version if it lies under a current file or link, or is a file or link above a current entry.
The same clash arose when another key imported a file where the thief had dropped a folder, or the reverse. There the newer one now stays current, as in any import.

**Cost.** One lookup for each path that was added since the theft, and one for each folder above those.

**Test.** `TestWhatAThiefPutInThePlaceOfAFolderOrFileHidesNothingAfterAnUndo` and `TestALaterImportReplacesTheFolderOrFileThatAThiefHadTakenFromItsPlace`.
