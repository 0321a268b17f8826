# Holders with one store ID count once

**Problem.** One store that was listed under two host names counted as two copies. `release` gave up one listing on the strength of the other, and the daemon could then prune the only file.
An expected failure showed it. [Comparing IP addresses had failed](../bugs/archive/one-server-by-name-and-address.md), because buckets of one service share theirs.

**Choice.** Since the third release a store has had a random ID in `v1/items/identity`, to tell it from a bare mount point. A web server already serves that file, and a daemon now does too.
The archive asks for it, and keeps the answers in `stores.json`. No format changes, and no store is converted.

| option | result |
|---|---|
| the daemon's key | Not built. One store can have two keys, and a stock server has none. |
| a field in the provider's record | Not built. Every folder of the archive would know the ID without asking. But `add-provider` works offline, a new store has no ID when it joins, and the key of a depositor may not edit providers. |
| ask in every command | Not built. It is 40,000 requests for each round of the service, and a timeout for each silent provider. |
| ask once a day, at the first copy, and before `release` | Kept. At 40,000 providers it is one request every two seconds on average, by calculation. A command spends at most a minute on it for each pass, and the rest waits for the next. |

**A wrong guess.** The IDs were meant to replace `aliases.json`, and the first draft deleted it. But stock stores of the first two releases have no ID, and older daemons do not serve theirs.
Listed by name and by IP address, those would have counted twice again. So an alias remains, only where an ID is missing. Two IDs now overrule it, so a server's default site and its named site count as two.

**Costs.**

- A store that was copied whole, as by `rsync`, counts once with its original until it gets a new ID. Repair adds a copy meanwhile. One existing test made its second copy in just that way.
- A provider that is silent, and not yet failed, costs a command 3 s, at most once in 10 minutes.
- A provider can give another's ID. The two then count once, and either copy may be the one that is replaced. It cannot make two honest providers count once, since each address has one ID and groups are never joined.

**Left.** A store with no ID under two host names still counts twice: `TestKnownBugAStoreWithNoIDUnderTwoHostNamesCountsAsTwoCopies`.
Repair goes by an answer that may be a day old, so an address that is pointed at another listed store counts twice for up to that long.
A store that was silent when asked, and has never given an ID, counts on its own until it is asked again.
