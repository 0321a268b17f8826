# How a client gets the newest bulletin

## The problem

A provider counts as listed until 99% of clients, new ones included, stop trying it first. A bulletin cannot be forged, but a lying
auditor can serve an older one, and a third of the auditors may lie. A bulletin may be a minute old when nothing changes, so its age
does not show that it has been replaced. A new client may spend one more round trip and 20 kB, with 12,000 providers suspended.

## Options

The shares are calculated, for 99 liars of 300 that answer faster than any honest auditor. Only the last option was built.

| the client | new clients misled | cost |
|---|---|---|
| takes the news with the item's proof | 33% | nothing |
| asks 12, and takes the newest of the first 6 answers | 17% | never waits for one that stalls |
| asks 6 for a proof, once it knows the holders | 0.14% | new connections and the slowest of six, after the item's proof |
| **asks 6 for the first KiB, beside the verdict and the item's proof** | 0.14% | one more round trip only for a list of over about 400 |

The first KiB is a `Range` request, so a static mirror answers it too. It holds the head, and on a calm day the whole list.
With 12,000 of 40,000 suspended, the whole bulletin has under 25 kB and a proof for four holders under 3 kB. A test holds both bounds.

- A client waits up to 750 ms for the slowest of the six. Liars that stall can make a new client pay that, less what the verdict took.
  [A later fix](../bugs/auditors/bulletin-rounds.md) changed when that wait begins and ends.
- A client in use asks again each second, in the background, and fetches whole lists. Holding a request open would save half a second on
  average, but needs a goroutine that outlives calls and six held connections for each client.
- The sample is kept for ten minutes, to reuse connections. My first design replaced each auditor that lagged. Honest auditors lag by
  chance and liars need not, so that would have filled the sample with liars.
- The record that prevents going back rises only when a bulletin was delivered. If a head alone raised it, a liar that showed a head and
  kept the list back could leave the client with no bulletin.

## The order of holders

Scores used to order holders strictly, apart from a margin of 1%, and one failure put a provider behind the others for a day. So a client
that met an outage would have shunned the provider long after the bulletin lifted it. Now a holder comes first by a weighted draw, with
at least 40% of a perfect weight, which among three holders is half of an equal share (calculated). A failure holds a provider back for
30 s, and each further one four times as long, so one that serves only auditors still costs a client under ten tries on the first day.
