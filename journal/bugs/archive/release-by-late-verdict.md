# `release` gave up the last real copy by a verdict that it knew to be late

- **Found by** an independent test of the fixes to losses, by a model.
- **Showed:** the archive reached only an auditor that was cut off. `release` warned, and signed away a copy whose other holder had since failed five verdicts. The next `submit` delivered that.
- **Cause:** the archive took any verdict for the present state.
- **Fix:** by an overdue or unconfirmed verdict no finished copy can be spared, and by a thin one only for a copy at a provider that it verified. `move --to` goes by the same judgement before it uses a failing provider.
- **Not changed:** `drop` does not depend on copies. `move` and `repair` were mended later: see [that entry](move-by-late-verdict.md).
- **Cost:** `release` needs `--force` while verdicts are late.
- **Tests:** `TestNoCopyIsReleasedByALateVerdict`, `TestAThinVerdictVouchesOnlyForTheProvidersThatItVerified`.
