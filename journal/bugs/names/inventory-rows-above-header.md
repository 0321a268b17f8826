# An inventory's rows above its header were dropped

**Found by** an independent test of the connectors, by a model.

**How it showed.** After `sort -u` of a file with the columns `provider,hash,size`, 100 of 300 rows were imported, with exit 0.

**Cause.** Every line above the header was taken for a title, unless it began with a hash.

**Fix.** A line above the header that has an item's ID in the column of hashes is refused, with its number. It costs nothing.

**Test.** `TestARowAboveTheHeaderIsNoTitle`.

**A second way,** by the same test. A stray quote in a column before the hash took in the rest of its row, which was then lost. A cell of several lines with an item's ID in its first is now refused: `TestAQuoteBeforeTheHashSwallowsNoRow`.
