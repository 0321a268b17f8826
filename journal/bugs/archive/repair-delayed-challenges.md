# Repair delayed a holder's answers

**Found** by the project's [measurements of repair](../../decisions/repair-speed.md).

**How it showed.** A holder of every item, on 2 Mbit/s, took up to 4.2 s of its 5 to answer. With all holders as sources, providers failed audits in three of five runs.

**Likely cause.** That benchmark limits each line with a proxy, which hides the queue from the daemon. With the kernel's shaping the same method had passed three runs of three. We did not repeat the failed runs.

We had three targets fetch 24 items of 3 MB from one holder, on 2 Mbit/s shaped by the kernel with a queue of 4 s. No challenge failed. These are the median and slowest of 150 reads of 1 KiB, in one run each:

| holder | before | with [a rate that follows the line](../providers/unseen-line.md) |
|---|---|---|
| Linux | 0.59; 0.72 s | 0.52; 0.70 s |
| behind nginx | 0.80; 2.20 s | 0.13; 0.73 s |
| the Windows build under Wine | not run | 0.19; 0.72 s |

**Fix.** No further one. The holder paces all downloads together, so races need not be counted among its fetches. A scrub uses no line, and its steps of 8 MiB wait at the disk as downloads do.

**Test.** `TestUnseenDownloadsUseTheUplinkAndKeepItsQueueShort`.
