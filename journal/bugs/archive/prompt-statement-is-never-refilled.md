# A wiped daemon that owned up at once got no copies again

**Found by** [an independent review](../../runs/review-of-rules-7.md), by a model, on a real mesh and before rules 7 were released.

**How it showed.** A daemon with a new disk stated that it served nothing, before a verdict had failed it. Ten epochs later it had no file and no pay. One that had been failed first was refilled at once.

**Cause.** Auditors had nothing to ask it, so its pass lapsed. The planner gives a lapsed provider no copies, and gave trial copies only to failed ones.

**Fix.** A lapsed provider gets trial copies too, if none of its copies is served. One that auditors merely cannot reach has no unavailable copies, and still gets none.

**Test.** `TestAProviderThatOwnedUpToServingNoCopyGetsAFewOfThemAgain`, which fails without the fix.
