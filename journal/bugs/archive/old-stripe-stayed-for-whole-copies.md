# An old stripe stayed for an item that had whole copies

**Found** by the developers, in a review of stripes. After starting again from an export, repair reported a deleted layout for ever, and dropped bytes stayed.

**Cause.** Only a layout could cover an item of an old stripe's table.

**Fix.** An item that has whole copies, and has never had a layout in that stripe, is given one. Repacking then treats it like any other.

The first try did so for any item with holders. That mended a theft in silence, which an existing test forbids.

**Test.** `TestAnOldStripeGoesThoughItsTableHasAnItemWithOnlyWholeCopies`.
