# A private import succeeded while the folder's plain files waited for `place`

**Found** by an independent test of the fixes to takedowns and private folders, by a model. A folder was imported in the clear by a slip, and then with `--private` under another name. The dry run said that nothing would become public, and the next `place` uploaded the plain files.

**Cause.** A private import looked only at its own name and at unsigned drafts.

**Fix.** A folder's first private import, and its dry run, fail while the names have a file of that folder which is listed in the clear and not stored. The message says to drop it.

**Cost.** The first private import under each name reads all names once. That was not timed. The files are found by their paths, so one that was imported through a bind mount is missed.

**Test.** `TestAFolderWhosePlainFilesWaitForTheirUploadDoesNotBecomePrivate`.

**The first fix had three holes.** A second independent test, by a model, found that the check ran only for a new name, so a second folder under an old private name passed. It also missed an import through a bind mount, and a `place` that was run although the private import had refused.

All three had one cause: uploads never asked the guard. Now every read of an imported file does, when it opens the file, so a hung disk holds up only that read. The names record which files came with `--public`, in an optional field. The early check also runs whenever the name lacks one of the folder's marks.

That costs a few system calls for each folder above each uploaded file, and only in an archive with a private folder. A file that `df57152e` imported with `--public` has no such record, so it must be imported again before it is read from a private folder.

`TestPlainFilesAreUploadedFromAPrivateFolderOnlyAfterAnImportWithPublic` and `TestASecondFolderWhosePlainFilesWaitDoesNotGoUnderAPrivateName` show these.

**The second fix loaded the marks once for a round,** as a third independent test, by a model, found. A `place` that had uploaded one file when the folder was marked went on to upload the other 119.
Now each read first looks whether the file of marks has changed, which costs one more system call. A file that is open already is still sent. `TestARoundThatHasBegunOpensNoFileOfAFolderThatBecomesPrivate` shows it.
