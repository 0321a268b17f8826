# Searching in waves

> A command asks all the auditors that it must hear at once, and reads the names meanwhile. It hears as many as before, and waits as long for each.

## Problem

A small `get` by path took 2.2 to 2.5 s at 99% for a returning client, and 3.5 to 5.2 s for a new one. It made 239 to 342 requests. The targets were 0.8 s, 1.2 s and 30 requests, with no promise weakened.
[The last shortcut](reads-without-searching.md#two-promises-restored) had weakened two. [A proof](../limits/least-search.md) now gives the least that keeps them: 100 requests for a returning client, and 300 requests and 2.2 s for a new one.

## Where the time went

| cause | cost | change |
|---|---|---|
| The search asked one auditor, and the rest only 200 ms later. | 0.2 s | It begins with 113 for the 100 that it needs. |
| Each answer was replaced by a further request, though enough were under way. | about 100 requests | The others are asked only if a verdict is new, too many fail, or the first wave is late. |
| Auditors that had answered went to the back of the ranking until the search ended. So proofs beside it were asked of the silent ones. | 0.4 s a time | The first to answer goes to the front. |
| A path waited for nine bulletins of eleven, and a job for six of six. | 0.75 s, for 1.3% and 27% (calculated) | Twelve of sixteen: 0.05%. Liars supply all twelve for one client in 1,262, against one in 729. |
| The holders of the names were known only after two answers of auditors. | 0.3 s | The state folder notes them, and the names are read from the start. |
| Two nodes of a path could have the same file in the state folder, and were then fetched on each pass. A trace of the slowest of 250 reads showed it. | 0.8 s, for about 2% | The last 16 ranges are in memory too. That alone took the 99th percentile from 1.46 s to 0.70; the first run was traced, and two of its slowest reads were stalls of the machine. |
| `job run` searched first, to learn the mesh's rules, and only then asked for the bulletin and the input. | 0.3 s | Both go beside the search. |
| After changes of charter, every auditor that was asked began a walk of its own. Each decoded the same keys. | 23 s of processor time, with ten changes | Walks take turns until one has ended. |
| A walk fetched all handovers, and then one charter after another. | up to three round trips each | A charter is fetched as soon as a handover names it. |

The costs are read from the code and from traces, apart from the 23 s. Unless said, the changes were measured together, and not one at a time.

Waves only delay requests. The rules for when a search may end are untouched, so its promises are too. Walks take turns only before the first valid answer, and no time limit runs before that.

The names that are read ahead go by the last bulletin on record, since the newest has not come yet. If that suspends one of their holders the read is dropped, so no command waits for a suspended holder.

## Figures

`bench/reads.sh`, with 5% of 300 auditors silent and round trips of 100 ms. Each cell is one run of 8 to 300 commands, on four cores of a busy machine: the median, the 99th percentile or the worst, and the median of requests.

| | before | after | least that keeps the promises |
|---|---|---|---|
| by path, returning | 0.95 s; 1.16 s of 20; 190 | 0.65 s; 0.70 s of 300; 130 | 100 requests |
| by path, new | 2.78 s; 3.52 s; 327 | 2.51 s; 2.74 s; 325 | 2.2 s; 300 |
| the same after ten changes of charter | 26.5 s; 33.7 s; 2,394, and 85 MB | 5.0 s; 5.2 s; 413, and 3.5 MB | |
| by ID, new, after ten changes | 6.0 s; 7.0 s; 493, and 11 MB | 1.75 s; 1.83 s; 46, and 1 MB | |
| `job run`, returning | 1.48 s; 2.22 s; 223 | 0.89 s; 1.5 s; 135 | 100 requests |
| `job run`, new | 3.59 s; 4.26 s; 314 | 3.11 s; 3.64 s; 329 | 2.2 s; 300 |

A returning client's 0.65 s is three round trips for two nodes of the names, one for the file's holders, two for the file, and 50 ms to start.

## Designs that lost

The first two are in `experiments/easedsearch`, and were measured together over 30 commands a row. The others were not built.

| design | gain | why not |
|---|---|---|
| Hear 24 of 28 random auditors, and not a third of all. | 45 requests at the median, 165 at worst. No time. | "One is honest" becomes "but for about one search in 500 million" (calculated). It is the nearest to the target, if that promise may be eased. |
| Give the last auditors 0.5 s once a quorum agree. | A new client takes 1.63 s; 1.8 at worst. | An honest auditor that needs 0.6 s no longer exposes retired keys. It misses 1.2 s all the same, since a new client reads the names in about twelve round trips. |
| One auditor gathers `f`+1 signatures on the client's nonce. | one request | Retired keys sign nonces too. One hostile address would do what takes `f`+1 now. Auditors would also sign for each batch of readers. |
| A search leaves a lease in the state folder: a quorum's clocks say that no cutoff comes for so long. The time since boot measures it. | no search until the next cutoff | That clock stands still with the other one when a virtual machine is paused or restored, which is a usual way to get a slow clock. |
| The archive signs each path's ID. | A new client gets right bytes with no wait. | Retired keys could still show a withdrawn path. |
| Skip the wait if a new verdict has the recorded one's names, and do not record it. | 2 s, after two verdicts in three | It weakens nothing, since the same liars could replay the recorded verdict. But it helps only a client that comes every epoch or two, and that one still waits after every third verdict. |
| Ask for `v1/latest` with a condition. | fewer bytes | A request's cost is its connection. |

## Wrong guesses

- **We took the 2 s for a careless timeout.** It is the whole of the guard against retired keys: a silent auditor cannot be told from the one honest auditor that is slow.
- **The benchmark's mesh had never changed its charter,** and so hid the worst case by far: 26 s. Each key that an archive adds is such a change.
- **The notes first shared the 256 files of the names' cache.** A test lost one to a node, so they have a file of their own.

## What is left

- Each change of charter still costs a new client one round trip, 85 kB and the decoding of its keys. Only a server that lists the handovers, or a genesis that carries them, would end that.
- With 99 auditors that trickle, twelve bulletins of sixteen seldom come, and the read waits 750 ms.
- A new client reads the file only after its search, which is 0.2 s above the least.
