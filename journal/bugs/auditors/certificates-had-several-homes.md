# An auditor dropped or kept back certificates that were on its disk

**Found by** an independent test of restores, by a model, on real processes. Both cases ended in a second root.

- An auditor had a certified head and had lost its table. It told restored peers only of the verdict before.
- One flipped bit in an earlier record of the log discarded an intact certificate.

**Cause.** Proof that an epoch is final lay in the log and among the published heads. Only the first was passed on, and only up to the log's first damage.

**Fix.** Each certificate has a file of its own. One function reads those and the heads without tables, before any port opens and for each new machine.
Certificates in the log of an earlier release move to the store at the first start. The second reader of the log, `store.Peek`, is gone.

**Cost.** Two syncs for each certificate that is stored, which happens only while an auditor is behind.

**Tests.** `TestAHeadWhoseTableIsLostIsPassedOnFromAFullDisk` and `TestAStoredCertificateOutlastsDamageToTheLog`.
