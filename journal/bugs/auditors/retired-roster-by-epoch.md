# Retired auditors misled a client that had followed the handover

**Found by** an independent test of the clients, by a model.

**How it showed.** A quorum of retired auditors ran from backups. `verdict --epoch N` took their verdict. TypeScript's `at` did too, stored it, and then refused the true mesh.

**Cause.** A verdict that was asked for by its epoch was followed from the genesis, and never compared with the one on record.

**Fix.** A later epoch is followed from the record. An earlier one must have the record's charter, if that was in force by then. It costs nothing.

**What remains.** Earlier epochs were [fixed later](retired-keys.md).

**Tests.** `TestRetiredAuditorsDoNotMisleadAClientThatFollowedTheHandover`, and one in `web/verifier/test/verifier.test.ts`.
