# A dead provider was spared after an epoch with no reported pass

**Found by** the audit simulation. Seed 6048, which is kept as a test, drew other challenges under rules 7, and left a dead provider only disputed after a calm epoch.

**Cause.** Scoring takes an auditor for away until one of its batches reports a pass. The auditor took itself for back once any read passed, also in a run that had failed and so reports none.
If every run failed after a break, the verdict had it begin the next epoch away, and it did not know. Scoring then excused the first slot's silences, and the auditor never reported the second failure that ends the excuse.

**Fix.** The auditor keeps scoring's view beside its own, and awaits a silent run while either says that it is away. No verdict changes, so this holds under rules 6 too.

**Test.** `TestAnEpochWithNoReportedPassSparesNoProviderThatIsDeadInTheNext`.
