# A provider's retired key and one liar marked all its copies lost

**Found by** an independent test with a lying auditor, by a model.

**How it showed.** Four epochs after the new key took force, every intact copy was marked lost.

**Cause.** An admission was checked against the version that its batch names, and in a quiet archive old versions stay readable for good.

**Fix.** Under rules 4 that key must also be the one in force.

**Cost.** An admission that a lagging auditor carries across a change of key has to be made again.

**Tests.** `TestPromise6ARetiredKeyAdmitsNothing`.
