# Half of the challenges could be predicted

**Found by** the calculation that came with [the deal](../../decisions/dealing-copies.md). A review of the known issues, by a model, called it a broken promise.

**How it showed.** In a test, a provider that worked out the deal refused over a third of clients' reads of its tiny items, and failed no challenge.

**Cause.** Under rules 5, every draw by copies follows a public deal. Draws by bytes are secret, but seldom hit a tiny item.

**Fix.** Rules 6 deal nothing, and keep the number of runs. The same provider now refuses 2,215 of 3,010 reads, and fails 1,100 of 3,010 challenges.
Dealing only half of the draws by copies is not enough: refusing a fifth of the reads of tiny items would fail just 5% of challenges. A secret deal for each auditor gains nothing, since one of 300 reads ten copies of 1,800.

**Cost.** A lost copy that no daemon admits is found later. These are the epochs until 99% of 900 are marked, simulated by `BenchmarkHiddenLosses/copy` with 99 liars of 300.
The figures for rules 5 are the earlier ones, and other fixes have since made losses count sooner. A model of the deal alone gives 4.9 against 4.1 at 1,800 copies, and 9 against 6 for tiny items.

| copies | usual item, rules 5 | rules 6 | tiny item, rules 5 | rules 6 |
|---|---|---|---|---|
| 900 | 2.3 | 2.4 | 2.8 | 4.0 |
| 1,800 | 3.9 | 4.0 | 4.6 | 6.2 |

Audits take 18 epochs instead of 12 to vouch for a copy.

**Test.** `TestPromise4AProviderCannotTellWhichCopiesWillBeAskedFor`.
