# A private import succeeded while the folder's plain files waited for `place`

**Found** by an independent test of the fixes to takedowns and private folders, by a model. A folder was imported in the clear by a slip, and then with `--private` under another name. The dry run said that nothing would become public, and the next `place` uploaded the plain files.

**Cause.** A private import looked only at its own name and at unsigned drafts.

**Fix.** A folder's first private import, and its dry run, fail while the names have a file of that folder which is listed in the clear and not stored. The message says to drop it.

A `place` that is run in spite of that still uploads the files, as the finished import in the clear has asked. It could not refuse all files of private folders, since the names do not record which came with `--public`.

**Cost.** The first private import under each name reads all names once. That was not timed. The files are found by their paths, so one that was imported through a bind mount is missed.

**Test.** `TestAFolderWhosePlainFilesWaitForTheirUploadDoesNotBecomePrivate`.

**Open,** found by a second independent test, by a model. The check runs only for a name that is new, so a second folder under an old private name passes. It should also run if the name lacks the marks of the folder on disk.
`TestKnownBugASecondFolderUnderAPrivateNameLeavesItsPlainFilesWaiting` shows that.
