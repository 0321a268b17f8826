# One release hid the reports of auditors that heard of it late

**Found by** the project's own list of limits, and reproduced by a model.

**How it showed.** A provider that shut out two of four auditors got a verified pass.

**Cause.** Older batches were ignored for a provider as soon as the plan had a release of its, an epoch before `prune` may delete the copy.

**Fix.** Rules 4 ignore them only once the last verdict's epoch ran without the copy. Ignoring single draws was rejected: liars that name an old version could force tens of millions of look-ups.

**Cost.** An auditor that is two verdicts or more behind still counts as missing for that provider.

**Tests.** `TestPromise4AReleaseHidesNoReportUntilTheCopyMayBePruned`.
