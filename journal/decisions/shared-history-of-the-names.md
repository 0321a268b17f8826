# How heads share the history of the names

**Problem.** A folder has a head for each edit that no verdict has adopted, and [each had the whole history](../bugs/names/drafts-had-the-whole-history.md).
That was on purpose: a draft must still be made again after its history has lost a race, after the archive has started again with another catalog, and after a backup was unpacked over the folder.

**Options.** Only the last was built.

| option | against |
|---|---|
| A draft has its own snapshot and its parent's ID. | It depends on other drafts and heads, which are deleted when they are adopted, displaced or given up. Each deletion would have to rewrite the dependants. |
| One log of snapshots, which grows. | Histories branch, readers take no lock, and a backup may catch it half written. |
| Read the history from the catalog's records. | A folder without them has none, as after starting again. It takes a look-up and a decryption for each snapshot. |
| Files of 64 snapshots that never change, and the rest in the head. | A draft still has up to 64 snapshots, or 25 kB. |

**Choice.** The last. A snapshot's text begins with its parent's ID, and a segment is named by its last snapshot, so no index is needed. A head of an earlier release is simply one whose rest is everything.
A segment is kept twice, as drafts are. If both copies are lost, the catalog's records stand in, since each snapshot has the key of the one before.

The first line of a head with segments has a new number. An earlier release would otherwise take the last snapshots for all, and write at wrong offsets of the log.

**In memory.** A process keeps its last three decoded histories. A head whose ID is in one of them decodes nothing, and a longer one is appended in place. An ID is a hash of the whole history, so this cache is never out of date.

**Wrong guess.** We expected decoding to be all of it. With that gone, an import still took 0.8 s and 163 MB, mostly for system calls on the 20,000 packs. [The runs](../runs/long-histories-and-large-undos.md) have each step.
