# Holders that refused reads held up a takedown

**Found** by the developers, while designing the guard against false layouts.

**Cause.** A layout that could not be read was rightly not deleted. But it stayed its item's best, so the stripe with the takedown was neither repacked nor retired.

**Fix.** For the rest of that run such a layout ranks as lost, if its item also lies in a stripe with a takedown.

**Cost.** An outage of a sound stripe at that moment costs one repacking too many. The refusing stripe is reported until `repair --trim`.

**Test.** `TestHoldersThatPassAndRefuseReadsHoldUpNoTakedown`. In `TestAWithdrawnStripeStaysUntilItsOtherItemsAreSafe`, providers whose shards are missing now refuse uploads too, since repair would otherwise make the item safe.
