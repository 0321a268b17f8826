# One volunteer made other providers one home

**Found** by an independent test of daemons, by a model. A volunteer joined with four machines, each of which gave the store ID of another daemon. Those four daemons became one home, so a sound 4-of-6 stripe counted as unreadable, and `place` refused for too few homes.

**Cause.** Homes were the connected groups of three bonds: an invitation, a line and a store ID. Nothing proves an ID, so the volunteer's invitation connected all whose IDs it copied.
By reading, the host in an address that also has relays does the same, since the relays pass the archive's test of the address.

**Fix.** Proved bonds are joined first. A home is then joined to others by at most one unproved bond. Two homes therefore meet only if both make the same claim.

**Not chosen.** Discounting the provider that gave an ID later needs an order. The archive has none that a liar cannot get ahead of, and the victims would then be discounted.

**Cost.** A home that truly shares one store with a second home, and another store with a third, is joined to only one of them. Whole copies in one store still count once.

**Test.** `TestLiarsCannotMakeOtherProvidersOneHomeOrSplitTheirOwn`, which fails on df57152e.
