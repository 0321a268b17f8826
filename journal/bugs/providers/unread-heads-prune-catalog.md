# Heads that could not be read for a moment cost kept verdicts their catalog

**Found by** an independent test of ways to lose data, by a model.

**How it showed.** The 8 oldest heads gave read errors during one verdict. Four of nine kept verdicts then had item proofs nowhere.

**Cause.** `OldestCatalog` skipped a head that it could not read, and nothing built pruned versions again.

**Fix.** It answers "unknown" for any error but absence, which prunes nothing. [Pruned versions are built again](../auditors/backfill-stops-at-gap.md).

**Tests.** `TestAHeadThatCannotBeReadKeepsEveryCatalogVersion` in `internal/publish`.
