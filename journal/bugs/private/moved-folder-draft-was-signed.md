# An interrupted import in the clear was signed if its folder had been moved

**Found** by an independent test of the fixes to takedowns and private folders, by a model. The import was interrupted, and the folder was moved and imported as private. That signed the draft, and so published the plain hashes.

**Cause.** The draft has only the old path, where no mark of the folder can be found.

**Fix.** In an archive with a private folder, an interrupted import is also given up if a folder no longer has any of the files that were read in it. A file counts as the same if it has its inode, or its size and time.
The first fix asked only whether the folder was gone, and so missed one that was replaced. Asking for every file would have cost a long import all its hashing for one deleted file.

**Cost.** Such an import hashes its files again, even if the folder was only deleted or unmounted.

**Tests.** `TestNothingSignsAnInterruptedImportOfAFolderThatIsNowPrivate`, in its two forms with a move, and `TestAnInterruptedImportIsKeptIfItsFoldersStay`.
