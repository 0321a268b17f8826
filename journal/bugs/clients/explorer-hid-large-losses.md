# The explorer listed only some of an emptied provider's copies

**Found** by an independent test in a browser, by a model.

**Cause.** A verdict names only the copies that auditors have tested. One row in the section "large losses" stands for the provider's others, and the list did not read it.
A failed provider's other copies have no row either.

**Fix.** The lists name each provider with a large loss, and say that no copy at a failed provider passes. To list those copies would take the whole catalog.

**Cost.** One more small section is read.

**Test.** "a list of failed copies says which it leaves out", in `TestThePageAgreesWithTheCommandsThatItPrints`.
