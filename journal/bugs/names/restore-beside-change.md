# `restore` failed if another command signed a large change as it began

- **Found by** an independent test of the operator's tools, by a model.
- **Showed:** exit 1 with "no such file", in 1 of 79 restores beside other commands, and always with slow auditors.
- **Cause:** it opened the catalog, waited for the auditors, and only then held the version's files, which the other command had pruned.
- **Fix:** it reads the folder afresh just before it begins, and again if the version is pruned in between.
- **Cost:** none.
- **Test:** `TestARestoreBeginsThoughItsCatalogWasPrunedSinceTheFolderWasOpened`.
