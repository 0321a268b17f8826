# One lost pack of the names held back all the others, and giving it up forgot every snapshot

**Problem.** While no holder served one pack, `recover` gave back no name at all, which was a known issue. An independent test of the names, by a model, then gave the head up as told. Four snapshots that lay wholly in another pack were forgotten, and numbers began again at 1.
It also saw `recover` on a full disk blame the holders, and suggest giving the names up.

**Cause.** Only a complete head could be read. Giving one up copied its newest paths into the folder's own log, and never read its history. Any error while fetching counted as unreadable names.

**Fix.**

- Giving up continues the head's log if its history is the longer. An item of the same size stands in for the lost pack, so no offset moves and no format changes. Numbers go on from that head's.
- An older snapshot is read around its lost nodes, and the command then fails and names a path that is missing.
- A head keeps earlier roots of its history too, one for each pack. Those of the paths were kept for each 8 MiB, so a smaller log had none outside its last pack.
- Until then, readers get the names that giving up would leave, from a head that no edit starts from. So nothing is dropped meanwhile, and the pack can still bring the rest.
- A failure to write the cache is reported as that, and `drop` then refuses.

| option | why not |
|---|---|
| Copy the readable snapshots into a new log | One with a gap would look whole, and `restore --at` would exit with 0. |
| Holes in the list of packs | It changes the format of heads, and every user of that list. |
| Make the partial names a draft | The next `place` would sign them, with names from older roots that may have been dropped. |

**Cost.** The stand-in is stored for good, up to 8 MiB. The partial names take a second copy of the tree in the folder. A head grows by about 40 bytes for each pack, and by up to 80 for each small one.

**What is lost.** The nodes in that pack, and what only they lead to. A head of the last release has no earlier roots of its history, so that is lost with its last pack.

**Tests.** `TestGivingUpAPackKeepsTheSnapshotsInTheOthers`, `TestGivingUpAPackKeepsWhatAFolderThatIsBehindHas`, `TestALostPackHoldsBackNoNamesOfTheOthers` and `TestAFolderThatCannotBeWrittenIsNoReasonToGiveUpNames`.
