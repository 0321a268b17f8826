# Small faults that were seen once

**Found by** independent tests of the clients, the operator's tools and reported faults, by models, and by a reading of the code. None of the fixes has a cost.

| how it showed | cause | fix | test |
|---|---|---|---|
| `get` and `job run` went by a late verdict in silence. | Only the library saw the verdict. | They warn, as `show` does. | `TestAReadOrAJobByALateVerdictSaysSo` |
| On a full disk, `keys` and `archive init` left an empty key, which stopped the next try. | A failed write kept its file. | It is removed. | `TestAKeyThatCouldNotBeWrittenLeavesNoFile` |
| `import` and `provider hash` began to read a sparse file of 65 TiB. | Only the catalog checked the size. | Both leave it out at once, and exit with 1. | `TestAFileThatIsTooLargeForAnItemIsNotRead` |
| Each crash could leave a `.reckoning` file for good. | Nothing swept the data folder itself. | A start does. | `TestAReckoningThatACrashLeftUnfinishedIsRemoved` |
| A cache could keep a 404 for a receipt or a module. | Go drops `Cache-Control` from errors for files. | It is set again, for 416 too. | `TestNoCacheMayKeepAnErrorForAFile` |
| `data-dir: ~/x` made a folder named `~`. | No shell reads settings. | `~/` is expanded. | `TestASettingMayNameAPathInTheHomeFolder` |
| The largest `--max-connections` caused a panic. | A sum overflowed. | It is bounded. | `TestAnyNumberOfPlacesWorks` |
| Once the empty `v1/scratch` was removed, a daemon answered uploads with 404. | Only a start made it. | An upload does, once the store has proved itself. | `TestUploadsGoOnAfterACleanerHasRemovedTheEmptyScratchFolder` |
| A stray file with a name of two letters made `accept-loss` fail. | It was taken for a fan. | Fans are named in hex. | `TestAStrayFileIsNotTakenForAFan` |
| With `source: ::1` and providers on IPv4, an auditor asked nobody, and `status` exited with 0. | The address was the machine's own, so the check at the start passed. | An epoch with no challenge made since the start is a problem. | `TestAnAuditorThatCanAskNobodySaysSo` |
