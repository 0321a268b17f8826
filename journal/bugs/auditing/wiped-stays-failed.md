# A wiped provider that owned up stayed failed, and never got its copies back

**Found by** an independent test of the verdicts, by a model.

**How it showed.** Three providers held a copy each of everything. One got an empty disk, and its operator ran `accept-loss`. Ten verdicts later it had 0 of 32 copies back.

**Cause.** With every copy listed as lost, auditors ask it nothing, so the failure from its dead disk stood, unverified. `repair` overwrote lost copies only at a provider that did not fail.

**Fix.** `repair` also overwrites where the failure is only remembered. That releases nothing, so it risks nothing. The copies are then restored and drawn, and the provider passes by them.
Its standing is left alone until then, or owning up to everything would wipe out a failure.

Such a provider has no seat in the pool, and failed uploads were counted only by seat. It is now given up on after three, like any other.

**Cost.** Up to three failed uploads in each repair, if that provider is dead too.

**Test.** `TestRepairRefillsAProviderThatHasLostEverything`.
