# Damage in a provider's only copy was never marked

**Found by** an independent test of the gateway, by a model.

**How it showed.** A stock server held one large file with one wrong byte. `get` reported it in four epochs, and the copy went on passing.

**Cause.** The test of a loss needs a control, and took only another copy for that.

**Fix.** Where it finds no other copy, the control is another range of the same one. If that fails too, the test shows nothing, since the whole copy may be gone: an epoch of refusals marks it, as before.
A range that meets only silence had the same gap, and now makes the copy unavailable.

**Cost.** One more read in each such test.

**Test.** `TestReportedDamageInAProvidersOnlyCopyIsMarked`.
