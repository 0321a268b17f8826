# New copies were paid for in place of lost ones

**Found by** an independent test of verdicts and pay, by a model.

**How it showed.** A provider with 70 kB intact and 740 kB listed as lost was paid for 809 kB in the two epochs after a `place`.

**Cause.** Lost bytes were taken off those that the newest version lists, which include new ones that nobody has audited.

**Fix.** Rules 4 take the losses that the audited plan has off its bytes. The docket forgets a loss two epochs before the plan does, so the section `released losses` carries those. Capping pay at the last epoch's was rejected, since it underpays a provider that grows while copies move.

**Cost.** A look-up for each lost copy of a provider whose holdings are changing.

**Tests.** `TestNewCopiesNeverPayForLostOnes`, `TestALossThatWasNeverAuditedCostsNoAuditedBytes`.
