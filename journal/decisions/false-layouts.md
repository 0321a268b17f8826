# Which layouts a folder believes

> A folder believes a layout only if it has read the item through it. `import` lists the items that `place` must see stored, and the folder keeps 16 bytes for each layout that it has read.

The [review of stripes](../runs/review-of-stripes.md) left three bugs. A false layout made `place` exit with 0 for a file that was stored nowhere. One could hold up a takedown for good. And a file with a shard's bytes had one copy.

## Placing

Only the last option was built. The others were ruled out by reasoning.

| option | why not |
|---|---|
| Check the stripe's table of contents. | A thief writes the table too. |
| Read one random range. | A thief who knows most of a file passes. |
| Check the layouts of other keys' changes since the last run. | A thief who knows an ID can list its layout before the import. |
| Have `archive undo` delete the thief's layouts. | The key may have stored true ones before it was stolen, and the original may be gone before the undo. |
| **List the items at import, and read each through any layout that the folder has not read.** | It costs one read of a file that another folder stored first. |

The check is the last step of `place`, since each earlier step takes any layout for true. An item leaves the list once a verdict has adopted the version in which it was seen stored.
The marks of layouts that were read stay, so renaming a folder and importing it again reads nothing from the mesh. A recovered folder has no marks, and reads back once each file that its imports hash.

For 3 million items, one run on a busy machine took 3.5 s to write the lists and marks, and 1.9 s to cross all items off. That leaves out one look-up in the catalog for each.
A rerun took 0.3 s until that version was final, and under a millisecond afterwards. One pass over the marks took 0.09 s.

The same step gives a stripe to an imported file that is a shard. Whole copies would not do, since repair counts any holder of a shard as part of its stripe.

## Repacking

The false layout ranked first, so the true stripe looked needless and was never repacked. Ranking by what a folder has read would let two folders undo each other's work.
So repair reads the first-ranked layout of an item that has several, without waiting for audits. It deletes that if the shards answer and give other bytes, and only after it has read the item through another layout. A fault in the reader then costs no item.

## What is left

- `place` reads the item, not the whole stripe. A thief who has a file's true bytes can store them with wrong parity, a weak code or its own providers.
- `repair` and the service do not check the only layout of a file that nobody has placed.
- A layout whose holders pass their audits and refuse every read is not deleted. It holds up a takedown until they are convicted or fail.
