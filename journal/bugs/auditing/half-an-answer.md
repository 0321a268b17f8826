# Half of a resolver's answer was taken for all of it

**Found by** an independent test of [the resolver's test](../../decisions/link-resolver.md), on real processes. Its first form was a regression from that change.

**How it showed.** The resolver of four auditors answered SERVFAIL to half of the queries. Three good providers failed undisputed 6 times of 6, and `status` listed no problem.
They passed with `840c2e0`, which read them at their last address.
Providers with both kinds of address failed two epochs after the queries for IPv4 had failed for 3 s. That also happened with `840c2e0`.

**Cause.** A lookup is two queries, for IPv4 and for IPv6. If the first fails, Go's resolver may report only the answer to the second.

- For a name with no IPv6 address that is "no such host", which ended the read with no further try. The denial of a later name of the search list did the same.
- For a name that has one, it is success with only IPv6. The auditor kept that for the record's lifetime, up to an hour, and each read meanwhile failed.

The test of the resolver passed in both cases, since a denial passes it.

**Fix.** A lookup notes each query for IPv4 until some server answers it. While one is unanswered, a result with no IPv4 address is a temporary failure, so the lookup is repeated and nothing is kept.

**Not chosen.** Go's `StrictErrors`. It also discards a good IPv4 address when only the query for IPv6 fails, and ignores a server that refuses.

**Tests.** `TestANameIsDeniedOnlyIfItsQueryForIPv4WasAnswered`, `TestANameHasOnlyIPv6OnlyIfItsQueryForIPv4WasAnswered` and `TestADenialByALaterServerIsFinal`.
