# One flipped bit in an auditor's log dropped all later records

**Found by** the project's own notes, and shown by an independent test, by a model.

**How it showed.** None of four later reports that only this auditor held reached the verdict.

**Cause.** The log gives back a prefix, since votes with a hole among them are a state that never existed.

**Fix.** It also returns the intact frames behind the damage. The auditor takes its own batches from them, which prove themselves, and holds them back until it has recovered, as it does new ones. Votes are still asked of peers.

**Tests.** `TestReportsBehindDamageToTheLogReachTheVerdict` in `internal/auditor`; `TestDamageCostsOnlyTheCommitThatItIsIn` in `internal/auditor/store`.
