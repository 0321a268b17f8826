# `restore` overwrote files without `--overwrite`

- **Found by** an independent test of faults reported against similar systems, by a model.
- **Showed:** on exFAT, 40 names that differed in case became 20 files, with exit 0. A file saved in the target during its fetch was replaced.
- **Cause:** `restore` looked at the name before the fetch, and afterwards renamed over whatever had come since.
- **Fix:** the rename is exclusive, unless the file was there before and may be replaced. With `--overwrite`, a name that the folder's listing spells otherwise is refused, since it may be a file that was just restored.
- **Cost:** `--overwrite` lists a folder once if something in it differs. NFS and most FUSE file systems have no exclusive rename, so there another process has the moment between a look and the rename.
- **Test:** `TestANameThatIsTakenMeanwhileIsKept`, `TestRestoreKeepsAFileThatIsSavedMeanwhile`, `TestOverwritingRefusesANameThatTheDiskSpellsOtherwise`.
- **Options that lost:** a hard link and an unlink do not work on exFAT. Reserving the name with an empty file would leave that file after a crash.
