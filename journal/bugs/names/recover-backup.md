# `recover` on a backup kept the backup's modes and kinds, and the next `place` stored them

**Found by** an independent test of the archive's commands, by a model.

**How it showed.** Files that had been made private were restored as 0644, and a file that had become a folder was current again.

**Cause.** Lines with the same bytes tied in a merge, and the local one won. A current line always beat an earlier one.

**Fix.** Any change to a line raises its revision; see [the clock's bug](import-clock-back.md). Within one revision, earlier beats current. Lines of version 2 that still tie go to the stored manifest, which the local one does not descend from.

**Cost.** That of version 3.

**Tests.** `TestEveryEditSurvivesAMergeWithAnOlderCopyWhateverTheClockSays`, `TestManifestsOfVersion2MergeAndOpenWhole`.
