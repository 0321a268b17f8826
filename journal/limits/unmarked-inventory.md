# An inventory of the first three releases left no mark

`drop` cannot know whether one listed an imported item. It [keeps such items, and says so](../bugs/names/unmarked-inventory.md), which costs a second command and loses nothing.
Later inventories are [marked in the chain](../bugs/names/inventory-mark-in-the-names.md).
