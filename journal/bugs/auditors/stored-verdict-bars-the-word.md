# A verdict that the archive had noted barred every word

**Found by** an independent test of the fixes for two roots, by a model. A liar showed a verdict only to `repair`. Or one `get --genesis` for another mesh ran beside the archive's folder. After the next long outage, `submit` and `vouch` refused every epoch.

**Cause.** Commands noted only the number of the latest verdict, and did not check its mesh. The archive then knew of an epoch that it could prove to no auditor.

**Fix.** They note the certificate too, and only for the folder's own mesh. `submit`, `vouch` and the service send it to the auditors that lack it, which compute that verdict again.

**Cost.** One request to each such auditor. The Go client gains `Verdict.Certificate`.

**Tests.** `TestAuditorsAreShownACertificateThatOnlyTheArchiveHasSeen`, `TestAVerdictThatACommandPlansByIsNotedInTheFolder`.
