# A late record was never paid once its client was removed

**Found by** a review of the documented limits, by a model. **Fixed** in rules 6.

**Cause.** A record was checked against the clients of the epoch that counted it, and not of the one in which it was due.

**Fix.** A verdict lists each removed key, with its last epoch, for as long as a record can be late. Such a key vouches for records that were due by then.
An auditor that restarts keeps those records, and `job results` lists them.

**Cost.** A removed key can sign records with an old due epoch. No honest auditor takes one, but a lying one can carry it, for 34 epochs.
No verdict can tell that from an honest auditor that was cut off. The key could do the same before its removal, with no liar.

**Test.** `TestALateRecordCountsIfItWasDueBeforeItsClientWasRemoved`.
