# Auditors with a broken resolver or no IPv6 failed a perfect provider

- **Found by** an independent test of the project's own notes, by a model.
- **Showed:** with two of four auditors impaired, a provider that has a name was failed, undisputed, in every epoch.
- **Cause:** every failed lookup, and every name with only IPv6, was held against the provider, lest it hide its outages behind its name.
- **Fix:** that now takes evidence: another name of the mesh resolves meanwhile, or the provider takes no connection at its last known address. Otherwise the read is not asked. A name from the hosts file is no evidence.
- **Rejected:** an earlier draft tested the resolver on public names, but the product must not look up third parties' hosts. Reading at the last known address would pass a provider that no client can find. Other auditors' passes are no evidence, since liars can supply them.
- **Cost:** up to six lookups and a connection for a lookup that has taken a quarter of the time to answer. In a mesh with no other working name, a provider whose name server fails while it stays up is unverified, and not failed.
- **Tests:** `TestABrokenResolverAccusesNobody`, `TestAProviderCannotHideBehindItsNameServer`, `TestALackOfIPv6AccusesOnlyAProviderThatHidesThere`.
