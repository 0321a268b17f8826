# No read counted until a restart, once peers had shut out a source address

**Found by** a review of the documented limits, by a model.

**Cause.** A probe [falls back on the default address](source-cannot-reach-peers.md) only for a peer that the source has never reached, and the process never forgot that it had.

**Fix.** It forgets once every probe of that peer has failed for five minutes, at least 20 have, and the source has still reached a provider after that. A restart would conclude the same from less.
Falling back at once would hide a line that is down or overloaded, and fail sound providers.

**Cost.** Five minutes of reads still do not count.

**Test.** `TestProbesLeaveFromTheDefaultAddressOncePeersHaveLongShutOutAWorkingSource`.
