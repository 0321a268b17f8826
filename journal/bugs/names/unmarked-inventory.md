# `drop PATH` gave up an item that an inventory of the first three releases had listed

**Found by** a review of the journal's admissions, by a model. It was a known issue.

**Cause.** A file is imported and placed at a provider. In one history an inventory then lists that copy, which changes nothing, so those releases sign and write nothing. In the other there is no inventory.
The folder, the chain and the providers are the same in both. `drop` guessed that there was none, and took the item with all its copies.

**Fix.** It no longer guesses. If an item had a holder before the chain's first snapshot of names, and has not been dropped since, `drop PATH` takes only its name.
It prints the ID of every such item, since no path leads to them afterwards, and exits with 3, since their bytes are still public. `drop ID` removes them.

| option | why not |
|---|---|
| Keep the items and exit with 0 | A script that takes a file down would leave it public, and never know. |
| Refuse | The name could not be dropped. A user would pass on all IDs under a folder, which also takes the names that they have elsewhere. |
| Keep only items at stock servers, or at providers of which the chain shows an inventory | An inventory that lists only imported files leaves no sign. |
| Go by the mark that an import sets on a name whose item it lists | Joining histories and importing an earlier version again lose that mark, so new items would be kept too. |

**Cost.** Giving up a file that one of those releases placed takes two commands, also in an archive that never had an inventory. Such a `drop` reads the chain up to twice more.

**Tests.** `TestADropKeepsAnItemThatAnUnmarkedInventoryMayHaveListed`, `TestADropTakesAnOldItemThatGotItsFirstCopyAfterTheUpgrade` and `TestDropExitsWith3IfItKeepsAnItemOfAnEarlierRelease`. On a folder that the third release's own program had made, the last release dropped the item, and this one keeps it.
