# An undo lost versions and bytes after honest edits of the names

**Found** by independent tests of the operator's tools and of a record under faults, by models. After a nightly import, a file that the thief had dropped lacked its earlier versions, and a private one stayed deleted.
After the operator dropped the twin of a file whose name the thief had taken, the name came back without its bytes.

**Cause.** The undo copied another key's whole list of versions, which the thief had cut. It never compared the names with the items. And an import marked a dropped private file as deleted, in names that only members can edit.

**Fix.** The undo applies only what each edit changed. It then looks up the item of every path that the thief edited, and lists the missing ones again with their copies and stripes. An import leaves a dropped private file as it is.
If the thief hid a private folder's index, the undo marks that as overtaken, so that a member's next import joins it, and exits with 3.

**Cost.** If a name needs a dropped item, the undo reads the chain twice and signs one more change. A private file that an earlier release marked as deleted returns only with the next import.

**Test.** `TestAnUndoLeavesWhatTheOperatorAloneWouldHave`, `TestANameComesBackWithTheStripeThatWentWithItsTwin` and `TestAPrivateFolderIsWholeAfterAnImportBetweenTheTheftAndItsUndo`, which fail on df57152e.
