# Clients and daemons went by a charter that was an epoch old

**Found by** an independent test of jobs, by a model.

**How it showed.** After the whole roster was replaced, jobs ran and then found no auditor for their records, for an epoch and a half. A removed client's jobs ran, unpaid, for one more epoch.

**Cause.** Both used the charter of the latest verdict's own epoch, which is over. Auditors use that of the running or the due epoch. Reports of damage and admissions went to the old roster too.

**Fix.** `mesh.Charters` holds the three that a verdict names, and all three parties pick from it by epoch. A client needs its key in the charters of both the running and the due epoch, and hands records to the due epoch's roster. A daemon goes by the running epoch, and allows the limits of the epoch before if they were higher.

**Cost.** A removed client is refused five slots early. A daemon of an earlier release refuses jobs under a raised limit for one epoch.

**Tests.** `TestARecordGoesToTheAuditorsOfItsDueEpoch` and `TestAJobIsOrderedUnderTheChartersOfItsOwnEpochs` in `client`; `TestADaemonGoesByTheCharterOfTheRunningEpoch` in `internal/provider`.
