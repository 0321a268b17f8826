# The theft alarm missed drops, and rang for upkeep

**Found** by independent tests of deposits and of plain use, by models. Drops that were signed while the service was down reached no webhook, metric or status. A webhook that was down heard of 1 of 6 items.
And 60 runs of `publish` gave 4 to 9 false alarms. So did a `repair` in another folder, when it retired a stripe.

**Cause.** The service kept its place in the chain, and only the last drop, in memory. It told upkeep from theft by what its last look had seen, and by the shards that it had dropped itself.

**Fix.** `lookout.json` has its place, the last 100 drops and the counters. The webhook gets one call for each drop.
The chain alone says what is upkeep: an item of the names that was one when it arrived, the shards of a deleted stripe, a stray's stand-in, and an item whose size is being corrected. A change that leaves a listed item with neither copy nor stripe now counts as a drop.

**Cost.** The service reads the chain once for each change that drops replaced names, and all layouts once when another folder retires stripes. The first run in a folder still begins at its newest change.
A thief that replaces a stripe by one at its own daemons rings no alarm, just as a move of whole copies does not.

**Test.** `TestWhatAThiefDoesWhileTheServiceIsDownIsReportedOnce`, `TestPublishingRaisesNoWarningWheneverTheServiceLooks` and `TestRetiringAStripeRaisesTheWarningOnlyIfAnItemNeedsIt`, which fail on df57152e, and `TestEachDropIsDeliveredOnceThoughTheHookWasDown`.
