# A broken resolver failed every provider whose name has no dot

**Found by** an independent test of [the resolver's test](../../decisions/link-resolver.md), on real processes. It was a regression from that change.

**How it showed.** Three providers were named `p0` to `p2`, under a search domain. The resolver of all four auditors answered SERVFAIL for two epochs.
The providers failed undisputed 6 times of 6, and `status` listed no problem. They passed with `840c2e0`, and did not fail under their whole names.

**Cause.** Such a name had no zone, so its reads counted with no test of the resolver.

**Fix.** Its zone is the search domain that the resolver tries first. `ZoneOf` learns that from the first query of a resolver that can send nothing, so it does not parse `resolv.conf`.
That takes 42 µs for a name where it took 28, once an epoch, on a busy machine.

**Not chosen.** Looking up a random name with no dot. Go reports the error of the bare name, and a sound resolver may fail for bare names that it does not know. Then no read would ever count.
For the same reason, a name that is first tried bare still has no test. *Superseded: [bug-private-zone](../auditing/private-zone.md) gives it one.*

**Tests.** `TestANameWithNoDotIsTestedInItsSearchDomain`.
