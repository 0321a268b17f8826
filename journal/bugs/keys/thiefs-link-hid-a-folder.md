# A thief's link still hid a folder after the undo

**Found** by an independent test of `undo`, by a model. A depositor's stolen key imported a link in the place of a subfolder. After the undo, `restore` exited with 0 and lacked that folder's files. A folder in a file's place made it fail.

**Cause.** The undo kept the thief's new paths as current. It compared each only with the same path, and `scans` and `scans/` are two.

**Fix.** An addition becomes an earlier version if it lies under a current file or link, or is a file or link above a current entry.

**Cost.** One lookup for each path that the stolen keys added, and one for each folder above those.

**Test.** `TestWhatAThiefPutInThePlaceOfAFolderOrFileHidesNothingAfterAnUndo`.
