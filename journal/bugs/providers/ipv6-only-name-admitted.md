# The archive admitted a provider whose name had only IPv6

**Found by** a review of the documented limits, by a model.

**How it showed.** `archive add` exited with 0, and the sound provider failed in every verdict, since auditors [read over IPv4](../../decisions/link-resolver.md).

**Cause.** Only literal addresses were checked. A volunteer's request was safe, since the service dials it over IPv4.

**Fix.** `init`, `add`, `update` and `edit-provider` look the name up. They refuse it if IPv4 is denied and IPv6 is there. Any other failure passes, since the archive may be offline or in another network.

**Cost.** Those commands send DNS queries, and wait about 2 s where no resolver answers.

**Test.** `TestAProviderIsRefusedIfItsNameIsKnownToHaveOnlyIPv6`. A name that loses IPv4 later [still fails](../../limits/own-trouble.md).
