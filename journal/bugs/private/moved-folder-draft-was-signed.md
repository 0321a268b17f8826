# An interrupted import in the clear was signed if its folder had been moved

**Found** by an independent test of the fixes to takedowns and private folders, by a model. The import was interrupted, and the folder was moved and imported as private. That signed the draft, and so published the plain hashes.

**Cause.** The draft has only the old path, where no mark of the folder can be found.

**Fix.** In an archive with a private folder, an interrupted import is also given up if a folder that it read is gone.

**Cost.** Such an import hashes its files again, even if the folder was only deleted or unmounted. A folder that is moved and has another made in its place is still missed.

**Test.** `TestNothingSignsAnInterruptedImportOfAFolderThatIsNowPrivate`, "one after a move".

**Open.** `TestKnownBugAnInterruptedImportOfAMovedAndReplacedFolderIsSigned` shows the form that is missed.
