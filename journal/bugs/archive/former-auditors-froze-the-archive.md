# Another archive at the former auditors' addresses stopped every edit

**Found** by an independent test of the operator's tools, by a model. All four auditors had moved, and two of the old hosts then audited another archive. Every command said that the folder was out of date, and `recover` changed nothing.

**Cause.** The roster before the newest is always asked, and could outvote the folder however long ago it had left office.

**Fix.** If only an earlier roster shows rivals, the newest is asked which change is adopted. Once that names it, the earlier rosters have no say. That costs one more round of requests, in that case alone.

**Test.** `TestAnotherArchiveAtTheFormerAuditorsAddressesHoldsNothingUp`.
