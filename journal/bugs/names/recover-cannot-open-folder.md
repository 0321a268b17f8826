# `recover` failed for good on three kinds of folder

**Found by** an independent test of the operator's tools, by a model. It showed the first two on real processes, and gave the third as a lead.

| the folder had | cause | fix |
|---|---|---|
| an empty `catalog/trees/N` | The check read only the nodes in use, while commands map every file. | The check maps them too, so the catalog is set aside and fetched again. |
| an empty or damaged `genesis.json` | It was read before `--genesis` could replace it. | It is renamed `genesis.json.damaged` first. |
| a rival of the change at which the mesh was founded anew | The new genesis was refused before any rival could be set aside. | If the new chain leads back to the folder's genesis, the rival is set aside first, and `recover` says so. |

**Cost.** None seen.

**Tests.** `TestRecoverMendsAFolderWhicheverFileOfItsCatalogIsEmpty` and `TestAFolderWithRivalChangesIsRecoveredIntoAMeshFoundedAnew`.
