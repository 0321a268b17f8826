# `drop PATH` gave up an item that an inventory had listed

**Problem.** In an independent test by a model, a working file had the same bytes as an item from a provider's inventory. Dropping its path took the item and both copies out of the catalog.

**Cause.** `drop` counted names, and an inventory gives none.

**Fix.** An item that an inventory listed outlives its names. If the inventory came first, the chain shows it, because an import lists an item with no holder.
If the import came first, `inventory` marks the item's lines with the number of the newest change. A mark from before the item last entered the catalog does not count, so no mark is ever cleared.

| option | why not |
|---|---|
| A manifest line for each item of an inventory | 12 million lines that have no name. |
| `import` marks an item that was listed before its first name | It needs the set of all IDs in the manifest, and knows nothing about imports by earlier releases. |
| Only the chain | It cannot tell an inventory's holders from those of `place`, and an inventory may change nothing. |
| A flag in the catalog | It changes a signed format for something that only the archive needs. |

**Cost.** `drop PATH` reads the chain's changes back to the item's last drop, or to the first change. `inventory` holds 8 bytes for each item that was listed already, and rewrites the manifest if one has a name.

**What remains.** An inventory that an earlier release took in after the import left no trace. Starting again lists every item by an inventory, so those items must be dropped by ID.

**Test.** `TestAnItemIsListedExactlyWhileItHasANameOrAnInventoryListedIt`.
