# One lying auditor could swallow a job's record

**Found by** an independent test of the core, by a model. **Fixed.**

**How it showed.** Three auditors of four refused connections for a moment. The fourth said that it had stored the record, and had not. `job run` exited with 0, and the job was never counted.

**Cause.** The client sought three auditors, and was content with one.

**Fix.** It needs three, or `f + 1` if that is fewer. It offers the same record in up to three more rounds, and then fails with `ErrUnaudited`. A batch runs that job again.

At first one acceptance still did while the others said that they were full, since auditors keep the last tenth of an epoch's room for first copies. The job now runs again for the next epoch.

**Cost.** The jobs that are under way as an epoch fills run twice, and both runs can be paid.

**Tests.** `TestOneAuditorsWordIsNotEnoughForARecord`, `TestOneAuditorsWordIsNotEnoughWhileTheOthersAreFull`.
