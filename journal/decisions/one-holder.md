# A verdict that one auditor alone has

> Catching up asks the auditor that claims a verdict, since it may be the only one with it.

## Problem

CI failed once in a test that stops all four auditors and starts three again. They never made another verdict. It had passed every time by hand,
and the log was full of late challenges, so it looked like a slow machine. It was not. With random pauses between the stops and starts, **2 of 400 runs stalled for good.**

In both, one auditor had gathered a certificate just before it stopped, and the others had not. A starting auditor signs nothing until it has every verdict
that its peers claim, so the two fetched it once a second:

1. A glance at the claimant showed a newer verdict.
2. The glance returned only "yes", and a general search began. That ends when more than `f` servers have answered.
3. The other laggard stood first in the pool, and said that it had nothing newer. The search ended before it had been ranked, so it stood first the next time too.

"More than `f` servers" means that one is honest. It does not mean that one is up to date. The simulation could not see this, since its host fetches verdicts by fiat.

## Options

| option | |
|---|---|
| search the whole roster | 300 requests a second from each auditor, whenever a liar claims a verdict |
| shuffle the pool for each search | ends the stall by chance, and not at all if the holder is the slowest to answer |
| fetch from the first claimant only | a liar that answers faster hides the holder |
| **ask the claimant and the glance's unanswered servers first, and wait for them** | no more requests. The search's bound of 2 s stays, and it does not wait once it has something newer |

The same stall is now a test that needs no luck: the holder is made, and is the slowest. It fails every time on the old code.
