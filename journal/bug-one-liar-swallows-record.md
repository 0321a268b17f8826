# One lying auditor could swallow a job's record

**Found by** an independent test of the core, by a model. **Fixed.**

**How it showed.** Three auditors of four refused connections for a moment. The fourth said that it had stored the record, and had not. `job run` exited with 0, and the job was never counted.

**Cause.** The client sought three auditors, and was content with one.

**Fix.** It needs three, or `f + 1` if that is fewer. It offers the same record in up to three more rounds, and then fails with `ErrUnaudited`. A batch runs that job again.

**What is left.** Auditors keep the last tenth of an epoch's room for first copies. So while enough of them say that they are full, one acceptance still does.

**Test.** `TestOneAuditorsWordIsNotEnoughForARecord`.
