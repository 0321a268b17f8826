# Readers met damage and did not report it

**Found by** independent tests of the gateway and of the clients, by models.

**How it showed.** Damaged copies went on passing after a slow read through the gateway, and after a read from a provider that was new or just back.

**Cause.** The report was made after the download, under its context, which the gateway cancels for a slow reader. It was made only for a copy that passed.

**Fix.** Each copy is reported when its damage is met, under a context of its own, unless it is already lost, or is only missing and not yet due.
That alone did not help: auditors dropped a report of a copy that was not yet in their plan, or whose provider they took for down. It now waits for up to three epochs.

**Cost.** A cancelled read may take 2 s longer to return.

**Tests.** `TestDamageThatIsReportedBeforeAuditorsReachTheProviderIsMarked`, `TestDamageThatACancelledReadMetIsReported` and `TestDamageAtAHolderThatDoesNotPassIsReported`.
