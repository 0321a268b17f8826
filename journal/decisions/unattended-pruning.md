# The daemon prunes by itself, from proofs

**Problem.** Released copies count against a provider's capacity, and only `provider prune` deleted them. A volunteer who shrank kept a full disk until they ran it.
The command also downloaded the whole table, and kept the whole catalog: 1.6 GB at full scale.

## What proves a release

A verdict proves an item under the catalog of two epochs later. So the latest three verdicts prove it under all three catalogs in force, with no new route or format.
After a late verdict the auditors may have followed an older catalog. Nothing is released in that epoch. Reading the older tree file by ranges would save that hour, at the price of a second path.

An item that was dropped looks like one that was never listed, and only the first may go.

| way to tell them apart | result |
|---|---|
| keep the catalog's changes, as before | 1.6 GB |
| read each new change | about 90 MB a month for each volunteer from churn alone (calculated), and every import |
| ask verdicts 1, 2, 4, ... epochs back | misses a mistaken import that is dropped an hour later; not built |
| remember a verdict that placed the copy here, and ask that one | chosen: one proof |
| read changes back to the upload's basis | the fallback: up to 8 MB for the daemon, and no limit for the command |

With 60,000 items, in changes of over 2 MB, a daemon received 33 kB over eight epochs while it pruned one released and one dropped copy. That includes following the verdicts.
(`go test -v ./internal/upkeep/prune -run Fetches`.) It was not measured at 12 million.

**What is still more than its own part.** Before deleting, it reads the changes that no verdict has adopted yet, whole. No proof exists for those.
Of the archive's keys it now knows the present one and those up to the founding. A folder that was served with `--archive-key` for a key in between is refused, with the file to remove.

## What measures the keep time

| measure | why not |
|---|---|
| the file's time, as the command does | An old copy would go three epochs after its release, and a clock that jumps ends the wait. |
| the epoch of the release | Auditors with wrong clocks pass epochs in no time. The copy may have been placed again while the daemon was off. |
| the verdicts that the daemon saw | A machine that sleeps at night would never finish, if each gap began the count again. |
| every verdict that is not thin, with missed ones read afterwards | chosen |

Each new catalog costs a proof for each waiting copy, or the provider's listing if that is smaller. With no waiting copy it costs one row, since the daemon has its listing already.

## A risk that came with deleting unasked

A stock server, or a daemon with no key, can serve the same folder under another name, and leaves no record. A third holder would serve the whole read, and the sharer's listed copy would go.
So while a copy is set aside, every holder that passes or has no key must serve a byte. The price is that a dead stock holder delays pruning until its copy is released.
That was [not enough](../bugs/providers/prune-trusts-open-file.md), and the daemon now prunes only [uploads that no web server finds](uploads-apart.md).

## Test

`TestTheDaemonDeletesAllAndOnlyWhatWasUnneededForTheKeepTime` runs random uploads, placements, drops, thin verdicts, absences, damaged notes and wrong clocks behind a lying mirror.
It caught four of five planted bugs: counting thin verdicts, ignoring a new placement, skipping the whole read, and freeing what was never listed. The fifth, keeping counts across a verdict that is gone, needed a test of its own.

**Left open.** Freeing a copy still downloads it. No limit counts received bytes by the month. A provider that is full waits the whole keep time for room.

## Stripes

A whole copy that a stripe has replaced goes by the same three steps: it is set aside, the item is read through a layout, and only then is it deleted.
That layout must be one whose stripes each have as many audited, passing shards as those at which the archive rebuilds, at different providers.
A read through any layout was not enough. With a false layout that passes and a true one at a single provider, it deleted the copy (`TestAWholeCopyGoesOnlyIfAStripeThatPassesHasJustGivenItsItem`).

| a shard that | goes | why not sooner |
|---|---|---|
| has a new holder | once that holder has served it | |
| was released with no new holder | once it is rebuilt elsewhere | Proving it spare takes a read of the whole stripe, which is 32 times its size. |
| is of a retired stripe | as any dropped item, after the keep time | |

The last row rests on the archive's word. It reads each item from its new stripe before it signs. If each of 80 holders repeated that, a stripe of 8 GiB would cost 640 GiB of downloads.
