# An outage of the resolver was cached for a day

**Found** by an independent test of the operator's tools, by a model. One `place` ran while the resolver was down. The next put both copies of 12 of 20 files in one network, with no warning.

**Cause.** `networks.json`, and the service's own cache, stored a lookup that got no answer as a name with no address.

**Fix.** Only answers are stored. A command that gets none goes by the earlier answer, if there is one.

**Cost.** A name whose server never answers is looked up by each command, for up to 3 seconds.

**Test.** `TestAnOutageOfTheResolverIsNotCached`, which fails on 1cde446b.
