# Uploads lie apart, and a daemon says what it serves in place

**Problem.** Two guesses about stores were left, each with expected failures.

1. A web server can serve a daemon's folder for another mesh, and leaves no record. Pruning deleted what it served. The guard was a folder of mode 0700, which stops neither root nor Windows.
2. The archive worked out from its chain of changes which copies a daemon had hashed. An export, or a repair that another folder had made, misled it. It then moved hashed copies away, or never moved uploads.

## Where uploads go

Uploads go to `v1/items/XX/own/ID`, and only those are pruned. Readers of a web server ask for `v1/items/XX/ID`, which has the links of hashed files.

| option | result |
|---|---|
| a folder for each key, at the top of the store | The first plan, and not built. An operator may have linked `v1/items/XX` to other disks, and uploads would have left those. |
| a folder for each key, and no records of users | Not built. A daemon with a replaced key, or with none, must serve the earlier key's uploads, so it depends on files that another may prune. One key can also serve one folder for two archives. |
| only daemons that prune keep uploads apart | Not built. It spares other stores any change, but has two layouts for good, and `provider prune` would need a step first on every new store. |
| one `own` folder in each fan, for all keys | Kept. Daemons leave records, so they can share it. Web servers leave none, and do not see it. |

**A wrong guess.** The records of users and of the archive's rotations were to go. They stay, for the reasons in the second row. So does their limit: after a rotation that it missed and a founding anew,
a daemon cannot tell its archive from another of the same name, and asks its operator (`TestLimitARotationThatTheDaemonMissedMakesItsStoreLookShared`). The other answer deletes a namesake's only copies.

**Files of earlier releases** are served where they lie, and an upload that mends one replaces it there. They are pruned only after `provider hide-uploads`, by which the operator says that no web server serves them.
Moving them unasked in a folder of mode 0700 was the alternative. It is the same guess as before, so it was left out.

**Costs.** A volunteer who upgrades frees no old copy until they run that command, which their page names. A daemon that goes back to an earlier release needs `--undo` first. A read of a hashed file looks up one more path.

## What is served in place

The archive sends the IDs of a daemon's copies, and gets a signed bit for each.

| option | result |
|---|---|
| the daemon serves a signed list | The first plan, and not built. The list would name hashed files that no catalog has, and an ID is enough to read one. |
| the archive names the items | Kept. It is 32 bytes for each copy, once a day, and only for daemons that seem over their capacity unless the catalog is small. |
| keep the guess for daemons of earlier releases | Not kept. Those prune nothing, so a move would free no space. Their shrink waits, and is reported. |

The reading of the whole chain went, and so did the notes of rewritten copies. A copy that repair writes anew counts against the capacity up to a day late. The daemon refuses uploads that do not fit meanwhile.

**Left.** A store that gives no ID still counts twice under two host names, and `aliases.json` stays for such stores: see [store IDs](store-ids.md).

**Seen to fail.** A model that had not written this code broke it in 17 ways, one at a time: the signature, the permit, the look at the disk, the archive's doubts, the moves of `hide-uploads` and pruning's guards. Each failed one or two of the twelve new tests, and each test failed for some change.
