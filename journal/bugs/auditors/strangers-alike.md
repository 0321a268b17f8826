# Floods from a client's own address, and names under a retired key

**Found by** the project's own notes: [strangers](../../decisions/strangers.md) and [names-in-the-mesh](../../decisions/names-in-the-mesh.md). Each is reproduced by a test that is expected to fail. None is fixed.

**A flood can crowd out a client, or a true report of damage.** So can one from its network, or from more networks than there are places. From the client's own address, take two worlds: in one the client sent
request `i` of the flood, and in the other request `j`. The auditor gets the same bytes in both, and only a read tells a true report from a false one. With bounded room and a bounded load on the provider it must turn some away,
and that is the client's in one world. Any rule that keeps the newest or the oldest tells the flood when to send. Only naming clients would help, and they need no key. A refusal is a 429, but a report that was taken can still give way unread. A client tells four auditors, which a flood can do too.
Tests: `TestKnownBugAFloodFromItsOwnAddressCrowdsOutATrueReport` and `TestKnownBugAFloodFromItsOwnAddressEvictsAClient`.

**A retired archive key reads the names that were stored under it.** Providers serve those sealed bytes to anyone, so whoever holds the key may have fetched them before it was retired, and nothing later can reach that copy.
`place` seals the names anew and drops the old parts, so later names are safe, and the old parts go as providers prune.
Test: `TestKnownBugARetiredKeyReadsTheNamesThatWereStoredUnderIt`.
