# Unlisted shards after a takedown

**Problem.** Shards that another folder uploaded and never listed may have withdrawn bytes. Only that folder knows, and it may never run again. A shard's header has only a hash of its stripe's table.

**Options.** These were reasoned about. Only the last was built.

| option | against |
|---|---|
| `withdraw` exits with 3 while the item is stored nowhere | The bytes are still served, and a killed repack is missed. |
| Sign a record of each stripe before its upload | One more change for each batch, and no uploads while the auditors are out of reach. |
| Daemons list their unlisted uploads, and `withdraw` reads the tables | It must ask all 40,000 daemons, misses those that are down, and cannot read the table of a partly uploaded stripe. |
| At a takedown, daemons list their stores and close all that is unplaced | Buckets give no dates, and after founding anew that would close stripes which are to be listed again. |
| Daemons note each uploaded shard until it is placed, and a takedown closes those | It closes shards that have nothing to do with the takedown. |

**Choice.** The last, since no reader needs a shard that was never listed. A verdict that places the shard opens it again.

Its sender may need it: if its change lost a race, the stripe can be all that is left of its items. The first draft would have made those unreadable. So a daemon serves a closed shard to a read that a key of the archive has signed, and `place` signs its reads of an earlier upload. At first one signed request opened the shard for an hour, [to everybody](../bugs/providers/lent-shard-served-strangers.md).

A command that has not heard of the takedown may still upload the bytes afterwards. So for a day, later shards are closed too once they have gone unlisted for 3 hours. Closing them at the first verdict would break the read-back of every running `place`.

**Cost.** For each shard that it takes, a daemon reads 16 KiB and syncs one small note. It asks for one proof at each verdict until the shard is placed. A killed `place` that resumes after a takedown uploads its shards again. Earlier daemons ignore the signature.

**Left.** Shards that a daemon took before this release, and the up to 3 hours for which a late upload is served.
