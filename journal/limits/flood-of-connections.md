# A flood from a client's own address can take its connection

An auditor has room for `k` connections, and clients need no key. Let `k+1` come from one address, and send the same bytes at the same pace. One must be closed or kept waiting.
Whichever the auditor picks, there is a world in which that one is the client's, and the auditor has seen the same in all of them. With `k+1` networks that open one each, the address says nothing either.

| rule | what the flood does |
|---|---|
| close the oldest, as now | keeps connecting |
| refuse the newest | connects first, and stays |
| close idle ones first | asks as a client does |
| draw lots | connects faster |

Closing the oldest at least makes a flood open `k` connections within the time of one answer. Keys for clients would tell them apart, but anyone may read verdicts.

**Test.** `TestKnownBugAFloodFromItsOwnAddressEvictsAClient`.
