# A holder that kept claiming short pauses held a read for 32 s

**Found** by an independent review, by a model. One holder of a 2-of-4 stripe answered every read with "paused, try again in 1 s". A file of 50 kB took 32 s, and 1 s with `df57152e`.

**Cause.** Since [pauses are called off](pause-held-up-other-stripes.md), they leave no mark on the holder. A read went round only a pause of over a second, so it waited for each short one in turn.

**Fix.** A read also goes round a holder from its second pause on. On real processes the file then took 2.1 s.

**Cost.** Such a holder still delays each small read of its shard by one pause.

**Test.** `TestAHolderThatKeepsClaimingShortPausesCostsOnlyOne`, which fails without the fix.
