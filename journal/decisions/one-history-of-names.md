# One history of names

**The problem.** Two folders of one archive could each continue the names, and the histories were joined later by comparing revisions and clocks.
After a join, `restore --at` gave an older file with exit 0, both by time and by the snapshot's own number. A head was an item, signed before it was stored, so losing it lost a folder's number of copies and whole snapshots.
Three machines that deposited at once needed four to six rounds of `recover`. Joining, salvaging and filling gaps took about 1,900 lines, and most bugs of the names were in them.

**The decision.** The head and each snapshot are records of the catalog, so the chain of changes orders them and no head can be lost. A snapshot enters the catalog only once any other folder could read it.
An edit is a draft until a verdict adopts it. If another change wins, the draft is made again on the newest snapshot. That is exact if its paths are as it found them. If they are not, the other folder's state stands, and the user is told.

| question | options | choice |
|---|---|---|
| Where do a new snapshot's packs go? | All to providers first. That breaks `import` before any provider has joined, with `--no-submit`, and with only stock servers, and takes three changes in which to lose a race. | |
| | All into the chain. By calculation a night that touches 1% of 12 million files rewrites two-thirds of the leaves, about 1 GB, which every auditor would keep for good. | |
| | Up to 1 MiB in the change, and larger ones to providers first. | Chosen. A usual deposit is one change, and needs no provider. |
| Are carried packs also uploaded? | The first sketch did, and then deleted their records. But changes are never pruned, so the upload added nothing. | No. |
| Are small packs joined? | Joining needed a list of replaced items, drops by a depositor's key, and carried the same bytes about seven times. | No. A pack never changes, so a lost one can come back years later. |
| Where is the list of snapshots? | In a tree in the log, as before. A lost pack then hides snapshots, and blocks every edit. | In records, each with the key of the one before. |
| What is a draft? | A patch of paths beside a full head was two forms of one thing. | A head in the cache. Its edit is the difference between its last two trees. |
| Two imports of the same paths | Applying the loser's difference gives a folder that never existed. Discarding it can lose the only copies of a deposit. | The loser's files stay as unfinished versions. A command that is still running imports again. |
| Numbers of snapshots | Showing one only after a verdict would break scripts for an hour. | Shown at once. A snapshot that is signed again records its old number, and `--at` refuses a number that has stood for two. |
| A pack that is lost for good | With no way on, its folder could never be imported again. | `import --anew` cuts the unreadable nodes out of the newest snapshot only, and records a gap. |

**Races.** Two folders that send at once can each reach half the roster, and then neither has a quorum until the next verdict. So every delivery goes to the first auditor that answers before any other, and a depositor or the service gives way if that one holds a rival.
Other commands do not give way: the existing test of a thief's change at one auditor showed that this would let the thief hold up the owner.

**Copies that were set aside** are listed again only after their provider has served the start of each. A bound on their age would have rested on a file's time, which a restored backup resets.

**What failed.**

- The first retry loop looked only at the folder's newest change. With three real depositors, a `publish` lost its place while the same command was signing its next change, and ended with 0. The command now follows every change that it has signed.
- Converted and inherited names first listed no file. An import that was never placed then left `place` exiting with 0 and no copy. They now list each current file that the chain has never dropped.
- A takedown failed beside a lost pack, since looking up a path that had just gone led into the neighbouring, lost node.

**What was dropped stays dropped.** A drop by path leaves a record at that path, and a drop by ID is listed in its snapshot. Asking the chain whether an item was ever dropped would need no record, but reads every change at each import.

**Costs.** Auditors keep each small edit's packs for good. Every command reads the whole list of snapshots, at about 200 bytes each, and each draft holds a copy of it.
A large edit is uploaded again if the names move during its upload. Two machines can no longer both edit one folder while apart: one must import again.
An archive that starts again shows that by its names, and no longer by a head in its export.

**Seen.** The seeded test of three depositors, crashes, backups and lost packs is `internal/archive/files/model_test.go`. `e2e/archive/depositors_test.go` runs three machines beside the service.

**A lost pack's neighbours stay blocked.** An edit rewrites whole nodes, so its pack also has paths that it did not change. Each snapshot could record the stretches of paths that it changed, and the others could then be read from the snapshot before.
We did not build that. A drop made while the pack is lost changes no path in it, so those names would come back unless scopes and takedowns were applied again. And `import --anew` would put them in as new entries, whose items its change lists.
Either mistake brings back what was dropped, while today's bug costs a `restore --at` and an import.
