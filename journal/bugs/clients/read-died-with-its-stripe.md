# `get PATH` failed when a neighbour in its stripe was withdrawn

**Found** by an independent test of the clients, by a model. The file had a new stripe and was readable throughout.

**Cause.** A read that had a recent verdict went by that one to its end.

**Fix.** After a failure it looks the item up again, and goes on from the same byte if it has a new layout or holder. Going on after any newer verdict would never end while epochs are shorter than a read's patience.

**Test.** `TestAReadGoesOnInTheStripeOfANewerVerdict`.
