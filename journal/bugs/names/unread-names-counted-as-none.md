# Names that could not be read counted as no names

**Found** by independent tests of deposits and of the operator's tools, by models. After one flipped bit in the folder's own names, `withdraw` exited with 0 and destroyed
another file that had the bytes of an earlier version, and `repair` released the whole copies of a file whose folder wanted them. `export` took a folder for current that had not opened
another folder's names, so an archive that started again from it lost those.

**Cause.** `names.FilesOf` turned a missing or damaged pack into success. Every reader also went by the last head that the folder had opened, even if its catalog had a newer one.

**Fix.** Readers open the catalog's head themselves, and fail if they cannot. `FilesOf` returns the error of a pack. Only the search for an item's source files, `KnownFilesOf`, goes by a part of the names.
Work that only frees space (strays, replaced packs, the spool of encrypted files) waits, and `repair` reports the copies and stripes that it keeps. `export` checks and fetches the names first.

**Cost.** While a pack is lost and the local index cannot be brought up to date, no copy is released and no old stripe retired, until `recover` or `import --anew`. `export` hashes the folder's packs.

**Tests.** `TestATakedownByPathRefusesWhileAnotherNameOfTheBytesCannotBeRead`, `TestCopiesStayWhileTheNameThatWantsThemCannotBeRead`,
`TestNamesThatAnotherFolderHasSignedAreOpenedOrAnError` and `TestExportOpensTheNamesThatAnArchiveWouldStartAgainFrom`.
