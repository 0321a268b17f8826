# Stripes in the catalog

**Problem.** With stripes the catalog has 12 million coded items and 18 million shards. Three questions need answers, also from proofs: where an item lies, which shards a stripe has, and whether an item is a shard.
The planner asks the last for every item, since it would otherwise give each shard three more copies.

## Finding a shard's stripe

| option | records | why not |
|---|---|---|
| A record for each shard | 18 million more | It more than doubles the typed records. |
| A field in the item's record | none | Every piece of code that lists an item with new holders would have to carry the field along, and one that forgot would lose a layout. Both other verifiers would change too. |
| The stripe's ID begins with its shards' size | none | Chosen. |

None of the first two was built. Sizes alone would not do, since all full stripes have the same number of rows. So a shard ends in up to 16 KiB of zeros, by a hash of the contents. That costs 0.003% of a full shard.

**The wrong guess** was that such a look-up takes 2 to 5 µs. It takes about 45: it walks the tree, checks each node's checksum, and hashes 2.6 kB. The service's count of a tenth of the full catalog took 266 s.

| change | that count |
|---|---|
| a look-up for each item | 266 s |
| an index, and reading layouts ahead (measured together) | 7.5 s |

Before, the profile had 186 s in finding shards and 39 s in finding layouts. The index has one entry for each size of shard: a sum of keyed hashes of the shards, less that of all listed items of the size. If it is zero, every such item is a shard.
Only the other sizes need a look-up. A table of 8 bytes for each shard would have taken 144 MB. The index is made once the look-ups have cost about as much.

## Records that a stolen key cannot spoil

An undo cannot tell the thief's changes from honest ones with the same key. If an item had one layout, an undo after an honest repack would put back a layout whose stripe is pruned. So an item can have several, each under its own hash, and an undo only adds.
For the same reason it brings back the first value that the key gave a record, and not the last.

Two further holes were found while writing the planner:

- A depositor could list a stripe that names an ordinary item as its shard. Repair would stop copying that item, and drop it with the stripe. Auditors now refuse a working key's stripe that names a listed item.
- A depositor can list a false layout. So an item's existing copies are kept up until they are released, and whoever releases them reads the item through the layout first.

`archive export` had only copies, so starting again from one would have lost every layout, and then made four copies of each shard. It now has rows for stripes and layouts.

## The tree comes after the bytes

The first plan put an item's tree file before it. With the tree last, one pass hashes an item and encodes it. Readers fetch both by range, so the order costs them nothing.
