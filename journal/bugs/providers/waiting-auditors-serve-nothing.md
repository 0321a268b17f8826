# Auditors that waited for the archive's word served no verdict

**Found by** a review of eased tests, by a model. The test of a long outage had been changed to skip the last verdict.

**Cause.** One check refused all of `v1/epochs` until recovery. It was there so that nobody takes an old verdict for the latest, or a 404 for proof that none is later.

**Fix.** A certified verdict is right for good, so it is served by its number at any time. Until recovery, `v1/latest` and every number that the auditor lacks still give 503. The test of a long outage reads that verdict again.

**Cost.** None. A reader must name the epoch, which `status` shows.

**Test.** `TestAuditorsThatWaitServeTheirLastVerdictAndDenyNoLaterOne`.
