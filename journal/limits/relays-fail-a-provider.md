# All of a provider's relays together can fail it

Take a provider that only relays reach. In one world its daemon is sound, and all its relays drop every read. In the other the relays are honest, and the daemon is off.
Auditors get the same bytes at the same times in both. The second provider must fail, by promise 4, so the first does too.

A daemon could tell auditors on a connection of its own that it is up. So could one that refuses all readers, which must also fail. Clients cannot read from either.

The same two worlds, for one copy, show that relays can make it unavailable. They can [no longer make it lost](../bugs/relays/relays-mark-copies-lost.md).

A relay takes readers' connections, so it sees their addresses. That it sees jobs' output is not forced: encryption from client to daemon would hide it, and has not been built.

**Test.** `TestKnownBugAllRelaysTogetherCanFailAProvider`.
