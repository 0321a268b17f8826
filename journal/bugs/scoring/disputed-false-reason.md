# `explain` and the explorer gave a false reason for a dispute

**Found by** an independent test of the clients, by a model.

**How it showed.** They said that at most one auditor accused a provider that returned late from a break, when all four did.

**Cause.** The sentence was not changed when rules 4 stopped counting such accusers.

**Fix.** With more than `f` accusers, it says that the others were cut off or just back. It costs nothing.

**Tests.** `TestADisputeIsPutDownToFewAccusersOnlyIfTheyAreFew`, and one in `web/explorer/test/reason.test.ts`.
