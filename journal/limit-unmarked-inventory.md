# An inventory of the first three releases left no mark

`drop` of an item's last path must keep the item if an inventory listed it, and must otherwise give it up.

A file is imported and placed at a provider. In one history an inventory then lists that copy, which changes nothing, so those releases sign and write nothing. In the other there is no inventory.
The folder, the chain and the providers are the same in both, and the right answers differ. Keeping every such item would leave public each file of those releases that a user drops.

Running the inventory again marks its items. Later inventories are [marked in the chain](bug-inventory-mark-in-the-names.md).

An old inventory that gave an imported item a copy at a stock server did leave a change that `place` cannot make. The argument does not cover that, and `drop` does not look for it.

**Test.** `TestKnownBugADropTakesAnItemThatAnUnmarkedInventoryListed`.
