# One liar picked the plan while the honest auditors were down

**Found by** an independent test with a lying auditor, by a model.

**How it showed.** A passing provider became `unproven`, and lost two epochs of pay.

**Cause.** The version with most votes won, however few they were.

**Fix.** Under rules 4 the version in force stands unless more than `f` authors name another.

**Cost.** None known.

**Tests.** `TestPromise6FLiarsCannotPickThePlan`.
