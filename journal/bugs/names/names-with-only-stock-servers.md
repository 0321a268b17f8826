# With only stock servers, the names were lost with the archive's folder

**Problem.** Both faults were known issues. Stock servers take no uploads, so `import` exited with 0 while only the folder had the names. And a second folder could not tell their items from files, so it listed them for repair.

**Cause.** The names could be stored only at provider daemons.

**Fix.** While an archive has only stock servers, the change that lists a snapshot also lists settings that name its items and hold their encrypted bytes. So the auditors keep them, and `recover` reads them from the catalog. The first edit after a daemon holds them drops those settings.
Above 32 MiB of names the settings only name the items. The last snapshot that fitted then stays, and each edit exits with 3.

| option | why not |
|---|---|
| No limit | An entry holds 18 bytes. By calculation, 12 million files would need several times as many entries as the catalog is designed for. |
| List the bytes in one change, and drop them in the next | The catalog stays small, but each pack makes every auditor write it anew, twice. |
| Have the operator copy the items to a stock server | It needs a step after every edit. |

**Cost.** Up to 1.9 million entries, in such archives only. On real processes, 100,000 small files had 5.4 MB of names, which is 300,000 entries. The chain came to 14 MB, of which about 10 are those entries.

**What remains.** An edit that exits with 3, or warns with `--no-submit`, is not in the mesh, and is lost with the folder.

**Tests.** `TestWithOnlyStockServersTheNamesSurviveTheFolder`, `TestNamesFromBeforeTheFirstStockServerAreStoredByPlace`, `TestNamesThatOutgrowTheCatalogAreReportedAndTheLastThatFitStay` and `TestASecondFolderWithOnlyStockServersDoesNotWantToRepairTheNames`.
