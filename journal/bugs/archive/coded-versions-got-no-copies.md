# Coded earlier versions never got their folder's copies

**Found** by an independent test of stripes, and an independent record of requests, by models. `place` and `repair` exited with 0, and `repair list` stayed at 3.

**Cause.** An item with no holder and no file counted as having no source, though its stripe gave it.

**Fix.** A layout is a source.

**Test.** `TestACodedEarlierVersionGetsItsFoldersCopies`.
