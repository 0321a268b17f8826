# Silent auditors kept a search from asking the rest

**Found** by an independent review, by a model, in checking [the least that a search must ask](../../limits/least-search.md).
A real mesh of 61 auditors made a verdict, and static servers then stood in for them. The first 21 that were asked answered, and later ones were silent.
A new client took the verdict after it had asked 58. With `df57152e` it asked 57.

**Cause.** A search has at most 16 + `f` requests under way. A silent address keeps its place for 10 s, and the search ends 2 s after `f`+1 answers.
So retired auditors could keep a client from asking the one address that shows the true history. That takes a roster of over 50; of 300, 85 were not asked.

**Fix.** Once a search has verified a verdict that retired keys could have signed, it asks all the remaining servers at once. The same client then asked all 61.

**Cost.** Such a search can have a connection open to every auditor. It makes no more requests than it was meant to.

**Test.** `TestSilentAuditorsDoNotKeepAnotherFromBeingAskedAboutANewVerdict`, which fails without the fix.
