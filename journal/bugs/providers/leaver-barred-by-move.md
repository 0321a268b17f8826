# One move barred a provider from taking a leaver's copies

**Found** by an independent test of the life of a copy, by a model. After one file was moved off a provider, a leaver whose copies could go nowhere else kept them. By the code it would wait 7 days.

**Cause.** Recorded moves avoided every provider that had lately given up any copy.

**Fix.** They avoid only one that is being emptied, or was emptied in the last 7 days. Mending still avoids them all.

**Cost.** A moved item may return to its provider, if its new holder leaves.

**Test.** `TestAProviderThatGaveUpOneItemTakesALeaversCopies`, which fails on 1cde446b.
