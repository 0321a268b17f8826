# A dead provider at an IPv6 address passed for good

- **Found by** an independent test that followed up leads, by a model.
- **Showed:** with auditors that have only IPv4, a provider that was switched off stayed `passing`, unverified, in every epoch.
- **Cause:** its reads were not asked, and with `f` reporters or fewer a standing was kept without limit.
- **Fix:** under rules 4 an unverified pass is not kept again if the auditors were at work: the verdict is not thin, and a quorum reported on some provider. It becomes `unproven`, and no more pay is held for it.
- **Not changed:** `repair` does not replace its copies. A sound provider at that address gives the same reports, and the auditors' lack of a route must not cost it its copies.
- **Cost:** a sound provider that too few auditors can reach earns nothing from its second such epoch.
- **Tests:** `TestPromise4APassLapsesIfAuditorsAtWorkCannotAskTheProvider`, `TestPromise6NoPassLapsesWhileAuditorsAreMissing`.

## The archive still counted on it

- **Found by** an independent test of the fix, by a model.
- **Showed:** `release` gave up the last real copy of an item without `--force`, since the other was at a provider whose pass had lapsed. `move` gave such a provider an only copy.
- **Cause:** the archive took every `unproven` provider for a new one.
- **Fix:** nothing is given up for a copy at an `unproven` provider that had runs. One that once had a score gets only spare copies, from `place`, `move` and `repair`.
- **Cost:** a provider that was emptied and deleted its copies early gets only spare ones until the release is in force.
- **Tests:** `TestNoCopyIsGivenUpForOneThatAuditorsCannotAskFor`, `TestAProviderWhosePassHasLapsedGetsOnlySpareCopies`.

## And `repair list` called its copies good

- **Found by** the same test.
- **Showed:** "nothing needs repair", with exit 0, for an item whose only copy was at a dead provider.
- **Fix:** such copies are not good, in the list or in the metrics. An item that has no others gets one more copy, and none is released.
- **Not taken:** a further copy for each that has lapsed. The catalog does not say how many an item should have, so each repair would add more.
- **Cost:** that copy stays if the provider passes again.
- **Test:** `TestAnItemThatRestsOnALapsedPassGetsACopyThatIsAudited`.
