# Published and private paths were mixed

**Found** by independent tests of clients and of deposits, by models.

**`get --published` gave a private file,** if a member's key was set and a public name was a group's. The command used the key in spite of the flag. It now uses none. `publish` and `import --private` also refuse a new name whose paths the other side has.

**Ending an embargo showed closed names.** The snapshot's command had the whole inner path, and so did the head's list of published folders. Every working key reads both. Both now have only the private folder. What earlier snapshots recorded stays in them.

**Cost.** `--published` no longer reaches `GROUP/FOLDER` from where an archive's folder is. Two folders inside one private folder are told apart, under one public name, only by their paths and bytes.

**Tests.** `TestNoPathOfAMembersHasTwoMeanings`, `TestEndingAnEmbargoRecordsNoClosedName` and `TestAPrivateFolderIsReadByItsGroupAndIsOnNoOtherDisk`. The last had used `--published` to read private files.
