# `release` gave up the last real copy by a verdict that it knew to be late

- **Found by** an independent test of the fixes to losses, by a model.
- **Showed:** the archive reached only an auditor that was cut off. `release` warned, and signed away a copy whose other holder had since failed five verdicts. The next `submit` delivered that.
- **Cause:** the archive took any verdict for the present state.
- **Fix:** by an overdue or unconfirmed verdict no finished copy can be spared, and by a thin one only for a copy at a provider that it verified. `move --to` goes by the same judgement before it uses a failing provider.
- **Not changed:** `move` and `repair` release a copy only for one that a provider has just stored, and must work while verdicts are late. They cannot know of a failure that only unseen verdicts show; the old holder then keeps its bytes, since `prune` wants a passing copy. `drop` does not depend on copies.
- **Cost:** `release` needs `--force` while verdicts are late.
- **Tests:** `TestNoCopyIsReleasedByALateVerdict`, `TestAThinVerdictVouchesOnlyForTheProvidersThatItVerified`.
