# The checker rejected a leaver that nobody heard

**Found by** a review of the code, by a model. No run showed it.

**Cause.** `few-harm-nobody` wants a row with `f` reporters or fewer to keep its standing, unverified. Under rules 6 a leaver still has runs when its row first says `retired`, and that row is unverified only if it had passed. So the checker would have called a right verdict wrong.

**Fix.** Under rules 6, such a row may be retired if the verdict's catalog places nothing on the provider. Its score, failed epochs and dispute must still be unchanged, and it must be unverified exactly if it keeps a pass.

**Test.** `TestALeaverThatNobodyHeardMayOnlyBeRetired` edits a stored record by hand, into the rows that `retireLeavers` makes. Its two right rows were rejected before, and its five wrong ones still are.
