# After `archive done`, a daemon admitted no loss among those copies

**Found by** an independent test of standings and losses, by a model.

**How it showed.** None of 150 lost copies was admitted, and the provider failed four epochs in a row.

**Cause.** The daemon listed its copies anew only if their number had changed. `done` changes only their dates, so it went on skipping them as not due.

**Fix.** While any listed copy is not yet due, every new version of the catalog has them listed anew.

**Cost.** One listing for each adopted change, while copies are being made.

**Tests.** `TestACopyWhoseDateIsBroughtForwardIsAdmittedWhenLost`.
