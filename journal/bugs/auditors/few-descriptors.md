# Short of descriptors, an auditor took intact verdicts for damaged and deleted them

**Found by** an independent test of faults reported against similar systems, by a model.

**How it showed.** With 1,024 descriptors and 1,100 waiting clients, four restarted auditors deleted the heads of 39 of 40 verdicts.

**Cause.** The scrub took any error from reading a head for damage. Withdrawing a damaged table also deleted its intact head.

**Fix.** Reads of the published folder give three answers: `fs.ErrNotExist`, `publish.ErrDamaged`, and any other error, which says nothing of the file. Only damage deletes.
An unreadable file is read again, and replaced by rename once a checked copy is in hand. A damaged table's head is set aside, or stays if it hands over the charter.
A catalog that is set aside is built again from its own changes first, since every auditor may have set its own aside.

**Tests.** `TestTheScrubDeletesNothingThatItCannotRead` and `TestACatalogThatIsSetAsideIsBuiltAgainFromItsOwnChanges` in `internal/auditor`; `TestADamagedTableCostsNoHandoverItsHead` in `internal/publish`.
