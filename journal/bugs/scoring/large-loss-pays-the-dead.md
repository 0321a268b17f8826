# One provider's large loss got the others' outages paid

**Found by** an independent test of pay, by a model.

**How it showed.** One of four providers had lost 399 of 400 copies. Another was off for three-quarters of an epoch, and was paid in full.

**Cause.** A challenge gives up after 256 draws of lost copies. Over a tenth of all runs were therefore not asked, so every slot of every auditor counted as a break, and all silence as a late return.
Scoring excused only runs that were never asked, and these were asked now and then.

**Fix,** in rules 6. The auditor knows why it did not ask, so its batch says how many runs had nothing to ask for. That also covers released and postponed copies.
The count is in a field that no rules read. A new version of the batch would have stopped the last release's `job`, `mirror` and `explain`, which open input sets. A liar gains nothing, since it could already make or hide a break of its own.

**Cost.** Up to three bytes in such a batch.

**Test.** `TestOneProvidersLargeLossPaysForNoOthersOutage`.
