# `import` said nothing when a file displaced all the names under a folder

- **Found by** an independent test of the operator's tools, by a model.
- **Showed:** a folder was archived and deleted, and a file later got its name. Its 20 names left `archive files`, and `import` mentioned none.
- **Cause:** they became earlier versions, as a tree cannot have both, but only files with new bytes were reported.
- **Fix:** `import` reports them, as `displaced`.
- **Cost:** none. As with every earlier version, they are read by the IDs that `files --all` gives.
- **Test:** `TestImportSaysWhichNamesAFileHasDisplaced`.
