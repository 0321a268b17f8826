# Auditors with a broken resolver or no IPv6 failed a perfect provider

[link-resolver](../../decisions/link-resolver.md) supersedes these fixes.

- **Found by** an independent test of the project's own notes, by a model. An independent test of the first fix, by a model, found what that let through.
- **Showed:** with two of four auditors impaired, a provider that has a name was failed, undisputed, in every epoch.
- **Cause:** every failed lookup, and every name with only IPv6, was held against the provider, lest it hide its outages behind its name.
- **First fix, too wide:** it excused both unless something spoke against the provider, and took any connection at its last address for life. A provider hid outages behind a proxy that said 502, and was paid for them. A dead one was no longer asked once its address was forgotten, so repair never began, and under rules 3 it could pass for good.
- **Fix:** a failed lookup is excused only by evidence that a provider cannot give while it is down. No other name of the mesh resolves, and the same read gets the right bytes at the last known address. With no such address, the auditors' own names must fail, and more than `f` of them have one.
- **Second fix, biased:** the read at the last known address was not asked if it passed, and counted if it failed. So a provider that lacked one copy of 59 failed every epoch, as a further independent test showed.
  It now counts either way while other names fail too. We had rejected that, since no client can find a provider whose own name has failed. That remains its cost, for two hours, if all the mesh's names fail together.
- **Third fix, still biased:** it dropped the pass if the mesh had no other name to test, since the provider's own name server might then be at fault. But its failures still counted, so the only named provider failed on "3 challenges, 3 silences", as an independent test of that fix showed.
  Of two names that shared one test of the resolver, the second lost its passes too. The pass now counts unless another name resolves. It does not renew the address, so a name that stays dead fails after two hours, and one that does not exist fails at once.
  Dropping the failures instead would let a provider hide its outages behind its name server.
- **Undone:** the excuse for IPv6. To an auditor that lacks it, a sound provider there and a dead one look alike.
- **Rejected:** testing the resolver on public names, since the product must not look up third parties' hosts. Other auditors' passes are no evidence, since liars can supply them.
- **Cost:** up to six lookups and a second read for a lookup that has taken a quarter of the time to answer. In a mesh with no other working name, a provider whose name server fails while it serves passes for two hours after each lookup that succeeds, though clients cannot find it.
  While the resolver is down, a copy that is missing at the last address costs its challenges and is not marked, since every read then looks slow.
- **Still open:** a sound provider is accused if its name has only IPv6 and the auditor has none, if the resolver answers for other names from its cache, or if it is broken, no address is known and the auditors have no names. Each has a `TestKnownBug…` in `internal/access/fetch/blame_test.go`.
- **Tests:** `TestABrokenResolverAccusesNobody`, `TestWhileTheResolverIsDownPassesCountAsFailuresDo`, `TestTheOnlyNameOfAMeshIsJudgedAtItsLastAddressUntilThatIsForgotten`, which replaces a test that pinned the bias, `TestTwoNamesThatShareATestOfTheResolverBothPass`, `TestAProviderCannotHideBehindItsNameServer`, `TestPromise4AProviderThatDiesWithItsNameServerKeepsFailing`, `TestPromise4AProviderCannotHideAtIPv6`.
