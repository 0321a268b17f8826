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
| `job run` searched first, to learn the mesh's rules, and only then asked for the bulletin and the input. | 0.3 s | Both go beside the search. |
| After changes of charter, every auditor that was asked began a walk of its own. Each decoded the same keys. | 23 s of processor time, with ten changes | Walks take turns until one has ended. |
| A walk fetched all handovers, and then one charter after another. | up to three round trips each | A charter is fetched as soon as a handover names it. |

The costs are read from the code and from traces, apart from the 23 s. The changes were measured together, and not one at a time.

Waves only delay requests. The rules for when a search may end are untouched, so its promises are too. Walks take turns only before the first valid answer, and no time limit runs before that.

The names that are read ahead go by the last bulletin on record, since the newest has not come yet. If that suspends one of their holders the read is dropped, so no command waits for a suspended holder.
