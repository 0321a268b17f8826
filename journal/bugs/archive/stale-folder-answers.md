# Commands that only read an out-of-date folder gave wrong answers in silence

- **Found by** an independent test of the operator's tools, by a model.
- **Showed:** starting again from a backup's `export` listed copies that had been moved and pruned since. On a copy of the folder, `repair list` and the watcher gave the all-clear for an item with no copy, and `get PATH` wrote an earlier version.
- **Cause:** only signing, `restore` and `found --anew` compared the folder with the mesh.
- **Fix:** whatever goes by a verdict checks that the folder has the change that it adopted. `export`, `files` and dry runs ask the auditors. `files` and `get PATH` also take in stored names that the folder lacks.
  `export`, `files` and `get` take `--stale`. `show` still describes the folder alone.
- **Cost:** `export`, `files` and dry runs wait for a quorum, or until silent auditors time out. A watcher on a copy needs that copy kept up to date.
- **Test:** `TestAFolderThatIsOutOfDateGivesNoAnswers`.
