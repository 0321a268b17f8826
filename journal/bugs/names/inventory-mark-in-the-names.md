# `drop PATH` gave up an inventory's item whose mark was never made, or was lost

**Problem.** An independent test of the names, by a model, showed two ways. In a folder that had the catalog and not the names, `inventory` marked nothing and exited with 0. And a mark that reached no provider was lost with the folder. A later `drop PATH` then took the item and all its copies out of the catalog.

**Cause.** One intent took two changes: the inventory's, and a snapshot that marked the item's names. The second needed the names and a provider. The [earlier fix](inventory-mark-not-stored.md) only stored that snapshot sooner.

**Fix.** The inventory's own change lists a setting with its number. An item is an inventory's if such a change has its record, and none has dropped it since. If an inventory adds no holder to an imported item, a further marked change repeats that record, once. `inventory` no longer touches the names, and `drop` holds the folder from its decision to its change.

| option | why not |
|---|---|
| Fetch the names first, and refuse without them | A mark could still be lost with an unstored snapshot. |
| A setting for each item | An import with an inventory of a stock server would double the catalog's entries. |

**Cost.** One entry of the catalog for each inventory. `drop` reads the marked changes, about 45 bytes a row by calculation, and the whole chain if one has its item. An inventory that repeats listed rows reads the whole chain too.

**What no program can know.** The first releases left no trace of an inventory that came after the import: its change is the same as one of `place`, or there is none. So [`drop` keeps such items](unmarked-inventory.md). Running that inventory again marks them. Marks in the names, of later releases, still count.

**Test.** `TestAnInventoryKeepsItsItemWhateverBecomesOfTheNames`.
