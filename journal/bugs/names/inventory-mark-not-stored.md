# After `recover`, `drop PATH` gave up an item that an inventory had listed

**Problem.** In an independent test by a model, a file was imported and placed, and an inventory then listed its item. After `recover`, from the key or from an older backup, `drop PATH` took the item out of the catalog. With a `place` before the loss it kept the item.

**Cause.** `inventory` marked the name only in the folder's manifest; see [bug-drop-takes-inventory-item](drop-takes-inventory-item.md).

**Fix.** `inventory` stores the names when one gets its first mark. A later mark waits for the next edit or `place`, so repeating an inventory still signs nothing.
If no provider can be reached, it warns and exits with 0. The command had no `--allow` before, so exit code 3 would break scripts on private networks.

**What remains.** The mark is still only in the folder after that warning, or if the item was dropped by ID, imported again and listed by a second inventory.

**Test.** `TestAnInventoryKeepsAnImportedItemAlsoAfterTheFolderIsLost`.
