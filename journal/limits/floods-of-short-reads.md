# A flood of short reads from many addresses can fail a provider

[Floods from a few addresses](../bugs/providers/short-reads-fill-the-line.md) no longer do. This is why the rest cannot be fixed.

Take a line that carries `c` answers within the time to answer. Let `10c` reads of one random KiB arrive together, each from an address that the daemon has never seen.
Auditors may read from any address, so for each of these reads there is a world in which it is the challenge and all others are a stranger's.
The daemon gets the same packets in all these worlds, and so answers the same reads, at most `c` of them. In nine worlds of ten the challenge fails.
The same holds behind a proxy that names no reader, where all reads come from one address.

An auditor cannot excuse the failure either. It sees the same silence as from a provider that drops nine reads of ten, which promise 4 says must fail.

Only a mark on challenges would tell the worlds apart, and a provider could then serve auditors alone.

**Test.** `TestKnownBugAFloodFromManyAddressesFillsTheUplink`.
