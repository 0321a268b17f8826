# A rolling restart lifted flaky suspensions

**Found** by an independent check of a record of clients' requests, by a model.

**How it showed.** After four auditors were restarted in turn, bulletins left out providers that still dropped 20%, for 9 to 28 s.

**Cause.** A restart ended all findings. The auditor had 30 s to find them again, and finding a flaky provider takes minutes.

**Fix.** The auditor saves the reads behind its findings in `findings.json`, and goes on from them. They keep their times, so a finding still ends 15 minutes after its failure.
That also covers dead stock servers and homes with many machines, which can take over 30 s to read again.

A longer warm-up was rejected, since bulletins pause while a quorum warms up. Believing the bulletin until reads disprove it was too: repeated restarts could then keep a sound provider suspended.

**Cost.** One small write every 5 s at most, while there are findings. The restart that upgrades an auditor has no file yet.

**Tests.** `TestARestartedAuditorStillFindsAFlakyProvider` and `TestRestartsProlongNoFinding`.
