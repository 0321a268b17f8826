# One server counted as two copies, by its name and by its IP address

**Found** as a lead from an independent test, by a model, and reproduced with real daemons in one process. With one store listed both ways, `release` gave up one listing on the strength of the other, and `place` made no second copy.

**Cause.** Addresses were compared as text.

**Fix.** The planner already looks names up for their networks, and `release` now does too. A name that leads to the IP address, port and path of another provider shares that address. `aliases.json` keeps the result for commands that look nothing up, and for when a lookup fails.

**Cost.** A server whose default site is one provider, and whose named site is another, counts as one copy.

**Left.** Two names for one IP address still count as two, since all buckets of one service look like that. They do count as one network, so the archive prefers to keep copies apart.

**Test.** `TestOneServerThatIsListedByNameAndByIPAddressIsOneCopy`.
