# An undo left every copy with the thief

**Found** by an independent test of the operator's tools, by a model. A thief listed three daemons and ordered all copies moved. The service did that with its own key, and the thief switched its daemons off. The undo brought no copy back, and no file could be read.

**Cause.** Another key's release counted as the thief's doing only after a drop or a layout of the same item.

**Fix.** Once a stolen key has edited a provider or a setting, every later release is undone, and every retirement of a stripe with an item that stays. The released copies are unproved, since repair may have found them lost. So are all copies at providers that the thief listed.
A retirement of a provider ends if the thief told it to leave, or if no other holder from before the theft is in service. Requests that the service granted to a key which the thief had listed count as the thief's.

**Cost.** After such a theft, providers are listed again for copies that they had lost or have pruned, until repair releases those. The undo's memory grows with the items that were edited since the theft.

**Test.** `TestAnUndoLeavesWhatTheOperatorAloneWouldHave`, `TestAnUndoEndsTheRetirementOfAProviderWhoseCopiesItNeeds`, `TestAnUndoBringsBackTheStripesThatWereRepackedAfterAThiefsOrder` and `TestRequestsWithAKeyThatTheThiefListedCountAsTheThiefs`, which fail on df57152e.
