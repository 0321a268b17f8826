# One file counted as two copies

**Found** by an independent test of the life of a copy, by a model. A volunteer lost its key, and joined again with the same store and URL. Both names passed. When the new one left, the old one's copy covered the release, and the volunteer was told to delete the only file.

**Cause.** A provider may take an address whose listed key no longer answers. Nothing after that compared addresses.

**Fix.** Of an item's copies at one address only the best counts, and none covers the release of another. No new copy goes to an address that has one.
When a provider leaves, the copies of all at its address are moved, and it is retired only after that.

Counting the earlier provider as absent was rejected: the catalog does not say who came to an address first, and its copies may well be served.

**Cost.** If the address passed to another machine, and the absent provider has an item's only copy, the leaver waits until that provider returns or the copy is released by force.

**Tests.** `TestTwoHoldersAtOneAddressAreOneCopy` and `TestALeaverStaysUntilTheCopiesOfItsEarlierNameHaveMoved`. Both fail on 1cde446b.
