# A flood from a client's own address can crowd out its report of damage

Reports need no key, and the catalog is public. Let one address send `m` reports, each of another range of a provider's real copies. In world `i`, report `i` is the client's and is true, and the rest are false.
Auditors get the same bytes at the same times in every world, until one of them reads range `i`.

Promise 7 bounds the reads that the provider gets in any time. If `m` is above that bound, some range goes unread, and in that world the true report is crowded out. A provider of 1,800 copies of 160 MB has 17 million
groups of 16 KiB, and gets at most 9,000 such reads an hour from 300 auditors. More memory or another order changes nothing. Nor does sending the wrong bytes along, since a provider signs none, and anyone can make some.

What can be told apart is already kept apart: reports from other addresses, and reports about other providers, have their own shares.

This holds for reports without keys. Signed ones could have shares of their own, and were not built. `get` and the gateway have no key, a daemon with one owns up instead,
and the archive repeats its report at each repair.

We tried a share for each item under each provider. The known-bug test then passes, but only because its flood is about one other item. Beside 4,096 false reports from its address, a true one was:

| the flood is about | the true report |
|---|---|
| one other item, or 1,800 others | is kept |
| one item or 1,800, with its own among them | is refused |
| 4,096 other items | is refused |

The catalog is public, so a flood can name all of a provider's items at no cost. The change was undone.

**Test.** `TestKnownBugAFloodFromItsOwnAddressCrowdsOutATrueReport`.
