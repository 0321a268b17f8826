# A dead provider with no copy left stayed listed as answering

**Found by** an independent test of bulletins, by a model.

**How it showed.** A failed provider came back, lost every file, owned up and was switched off. Bulletins said for 15 minutes that it answered.

**Cause.** The finding lasted until a read failed, and no read is made when no copy remains.

**Fix.** As soon as an auditor hears that a provider has no copy left, it forgets that provider's passes. Doing that once an epoch would be too late, since an epoch outlasts the finding.

**Test.** `TestAProviderWithNoCopyLeftIsNotFoundAnswering`.
