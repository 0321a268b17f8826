# One server counted as two copies, by its name and by its IP address

**Found** as a lead from an independent test, by a model, and reproduced with real daemons in one process. With one store listed both ways, `release` gave up one listing on the strength of the other, and `place` made no second copy.

**Cause.** Addresses were compared as text.

**Fix.** The planner already looks names up for their networks, and `release` now does too. A name that leads to the IP address, port and path of another provider shares that address. `aliases.json` keeps the result for commands that look nothing up, and for when a lookup fails.

**Cost.** A server whose default site is one provider, and whose named site is another, counts as one copy.

**Left.** Two names for one IP address still count as two, since all buckets of one service look like that. They do count as one network, so the archive prefers to keep copies apart.

**An attempt at that, which was not kept.** Names with the same IP address, port and path were made aliases of each other. `TestKnownBugOneServerUnderTwoHostNamesCountsAsTwoCopies` then showed no bug.
But two real stores, listed under two names of one proxy, became one as well. With a whole copy in each, `place` for two copies failed with "no other provider has room", and it succeeds without the change. Buckets of one service, and volunteers behind one tunnel service, look like that.
[Comparing the stores' IDs](../../decisions/store-ids.md) later closed this for every store that has one. The test is now `TestOneStoreAtTwoAddressesIsOneCopy`.

**Test.** `TestOneServerThatIsListedByNameAndByIPAddressIsOneCopy`.
