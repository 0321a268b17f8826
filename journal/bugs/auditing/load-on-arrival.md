# More than three times a provider's plan could arrive in one slot

**Found by** the project's own runs, which [counted 3.1 to 3.3](../../decisions/spending-rechecks.md) at the busiest provider.

**Cause.** An auditor counts a read in the slot in which it leaves, and never exceeds three for a run. One that leaves near the slot's end arrives in the next, whose room may be used in full.
The test shows that in virtual time. On real processes a datagram that was sent again also arrived twice, until auditors [stopped sending them](reaching-providers.md).

**Fix.** Reads that are unanswered as a slot begins are charged to it too. They come out of the room for rechecks, and then out of make-ups and contests.
They never displace a planned challenge, since a provider could then escape challenges by staying silent. So four could still arrive for a run, if all three of one slot were held up into the next.

**Cost.** Where reads outlast a good part of a slot, a silent or slow provider gets fewer rechecks and contests. We had feared that this would break the targets for losses and slander; the audit simulation and `meshlab attacks` still meet them.

**Test.** `TestAtMostThreeTimesAPlanArrivesInASlot`.
