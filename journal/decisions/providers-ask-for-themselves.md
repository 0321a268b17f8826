# Providers join, move and leave by signed requests

## The problem

Joining, moving, shrinking and leaving each took two or three steps by a person at the archive. With 40,000 providers and 4% turnover that is 9,600 steps a month (calculated). A change of address had to be typed within an epoch or two, or the provider failed.

Two things were fixed in advance. The provider's record in the catalog keeps its format, so that released clients work. Nothing that listens to the public holds the archive's key.

## Where requests go

Only the last option was built. The others were ruled out by argument.

| option | for | against |
|---|---|---|
| the service listens | no new program | the key would be in a public process |
| the auditors carry requests | 300 of them, so always up | every auditor would learn a relayed provider's home address, and would dial addresses that strangers choose. The service would poll hundreds, and any of `f` liars could misreport a network. |
| a keyless *reception* that the service polls | one small process of the archive's own; only the archive sees home addresses | while it is down nobody can join or move |

The reception stores nothing. A durable queue there would have made it trusted not to lose requests. Instead the provider keeps each request on its own disk, and repeats it until it has an answer signed by the archive. The service answers only after a quorum holds the change.

A lying reception can delay requests and misreport the network of a provider whose URL has no IP address. It cannot forge a request or a final answer, or list an address: the service checks signatures and dials back again.

The first version let anyone send a poll of 64 MB, from a shared budget, because a poll must be read before its signature is checked. Two stalled uploads would have shut the service out. Now only an address that has sent a sound small poll may send a large one.

Polls were first held open for 20 s. A volunteer who joined just after the archive had named relays was then told that there were none. A plain poll every 2 s is simpler, and brings such news too.

The first dial-back needed every way in a URL to answer. A listed relay that was down would then have blocked each change of address. Now only new ways must answer.

## Invitations

A bearer token would be readable on plain HTTP, and by the reception. So an invitation holds a key, and the newcomer sends only a signature on its own key. It also holds the genesis fingerprint, which replaces the check over a second channel.

## Replays

A plain counter has two faults. A restored folder does not know the count, and a thief can jump to the last number and lock the owner out. So the number is the time, and must be within a day of the archive's clock. A `stale` answer gives the last number used.

A refusal uses up its number too. Otherwise a refused request could be replayed once the reason had gone. That costs a change, so a provider gets 100 requests a day.

A request states only what changes. With the whole offer in each, one refused payee would have blocked every later change of address.

## Where the archive keeps this

A sealed item has to be uploaded and fetched, and could not be signed in one step with the change that it explains. Settings can. They are public, so only the network is encrypted. A keyed hash of it would have shown which providers are neighbors.

It takes three entries for each provider: 120,000 for 40,000, or 1% more than 12 million items. One batch of requests at that size took 0.23 s on a busy machine, with no other items in the catalog (`go test ./internal/archive/enroll -run xx -bench .`). Each batch reads every member, which was left simple because batches are at least 2 s apart.

Absences are public. A service that only watches has no key, and must judge copies as the real one does.

## Pay

`rewards` binds each share, held or not, to the payee in its epoch's row. The first guess was that this sufficed. It does not: a row comes from the newest catalog that the verdict adopts. A change in an epoch's last minute would take that whole epoch, and more if verdicts were late. So the service lists a new payee only after the verdict of the epoch in which it first saw the request. Scoring did not change.

For the same reason a retired row can still be audited, and those audits settle held pay. A leaver is told to switch off only when its row has no runs. That was [not enough](../bugs/archive/retired-too-early.md).

## Placement

- The moves for leaving and shrinking are worked out from the member's record, and not stored. Stored ones would take an entry for each copy, and would have to be cancelled when the provider changed its mind.
- Only a capacity that the provider set itself moves copies. An upgraded archive may list data that was hashed in place, beyond the stated capacity.
- Two relayed providers are one place if one has all of the other's relays. Counting any common relay was rejected: with three of 20 relays each, 40% of pairs overlap (calculated), so each replaced relay would start mending. Up to four copies that pass the subset test need at least as many relays to fail. Any overlap is still the weakest preference.
- The service used to give a newcomer its first copies after 12 to 24 epochs, in case it was added for a move. One that joins by invitation gets them after the next verdict.

Owners and relays first made the usual choice of three holders among 40,000 slower, by 10 to 65%. Keeping each provider's data in one cache line won that back. These are processor seconds for `BenchmarkPlaceThreeCopiesAmong40000`, run alternately on a busy machine:

| | before | after |
|---|---|---|
| providers apart, 2,000,000 items | 1.6, 1.9, 1.7 | 1.8, 1.8, 1.6 |
| all in one network, 1,500 items | 7.7, 2.2, 2.2 | 5.2, 3.7, 4.5 |

The second row looks at every provider for each copy. It is noisy, and probably up to twice as slow as it was.

## Left open

- A provider that vanished was never retired, and providers did not learn of a new URL for the reception. [vanished-providers.md](vanished-providers.md) has since closed both.
- What this entry says of a lying reception was too hopeful: see [bug-requests-of-providers.md](../bugs/relays/requests-of-providers.md).
- A thief with a provider's key can make it leave, and can take later pay until someone notices.
