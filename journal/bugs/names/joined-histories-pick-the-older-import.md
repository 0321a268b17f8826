# When two folders' histories were joined, an older import could win

**Found by** an independent test of backup and restore, by a model.

**How it showed.** An import that was never sent displaced a later one that was placed, and undid a drop. An import in a folder that could not read the newest snapshot deleted nothing that this snapshot had. All exited with 0.

**Causes.** Revisions go by the number of the folder's newest change, which on a rival chain orders nothing. And a join replayed only changes, so it never saw what an import had found absent.

**Fix.** The history records the scope of each finished import and drop: its root, what it could not read, its time, and the change that it followed.
Where both histories have one for a path, the later stands whole. A rival's versions get the revision of the last shared change.

| which is later | why not alone |
|---|---|
| By the chain | A backup that imports while cut off follows an old change, and is the newest import all the same. |
| By the clocks | One that is ahead would displace a confirmed version in silence. |

So both must agree. If they do not, an unsent import still wins the paths that the other left as they were. On the rest the chain's version stays, nothing is deleted,
and `restore` names the path and exits with 1 until it is imported again. The same holds where the two found different disks.

**A wrong first version** did not carry a joined history's scopes along, so a third history revived files. It also let a clock alone settle a tie in the chain, which hid a dropped file. And a drop ended an interrupted import only if that was in the shorter history.
Nor did a drop reach versions that both sides had from an earlier join, or keep an unplaced file from being uploaded. The test against a model led to all of these, in 230 seeds.

**What an import cannot do.** One that changes nothing signs nothing. So in a folder that is out of date it takes back no drop, and the model was corrected to expect that.

**Cost.** About 80 bytes and a path for each import. Scopes are keys that the last release passes over, so it reads the history still, but not a record that is marked as disputed.
Its own imports have no scope, and are joined by revisions as before. So is an import that could not read over 1,000 paths, and a drop by ID.

**Tests.** Those in `import_joined_test.go`, `TestAnImportThatLackedADiskDeletesNothingOfItWhenHistoriesJoin`, `TestRestoreGivesTheLastFinishedImportOrNamesWhatDiffers`.
