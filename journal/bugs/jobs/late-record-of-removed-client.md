# A late record was never paid once its client was removed

**Found by** a review of the documented limits, by a model. **Fixed** in rules 6.

**Cause.** A record was checked against the clients of the epoch that counted it, and not of the one in which it was due.

**Fix.** A verdict lists each removed key, with its last epoch, for as long as a record can be late. Such a key vouches for records that were due by then.
An auditor that restarts keeps those records, and `job results` lists them.

**A regression,** found by a review of that fix, by a model. A removed key can sign any due epoch, and one lying auditor could carry such records for 34 epochs.
A removed client's record now needs `f + 1` carriers, or two where `f` is three or more. Its three auditors each carry a late record, so those that were cut off still get it paid.
So that a first carrier that forks costs nothing, backups no longer rely on it once they know of the removal.

**Cost.** A leaving client's last records are carried three times. [Two cases are left](../../limits/backdated-records.md).

**Tests.** `TestALateRecordCountsIfItWasDueBeforeItsClientWasRemoved`, `TestARemovedKeyAndOneLiarGetNothingPaidUnderRules6`, `TestABackupReliesOnNobodyOnceItsClientIsLeaving`.
