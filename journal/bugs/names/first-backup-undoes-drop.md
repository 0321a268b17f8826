# A backup of the first release brought back a dropped path

**Found by** an independent test of the upgrade and the operator's tools, by a model.

**How it showed.** Under the first release a file was edited after a backup. The newest build dropped it. After `recover` on the backup, the path was current again, with the bytes from before the edit.

**Cause.** A drop's record covers one content, and version 1 of the manifest kept no line for replaced content. So nothing contradicted the backup's line.

**Fix.** The record says whether it took the path's current version. A merge then makes a current line of version 1 an earlier version. Records that only complete an earlier release's drop do not say so, since the path may have been imported again.

**Cost.** One more field, `last`.

**Tests.** `TestABackupOfVersion1DoesNotBringADroppedPathBack`, and for the other side `TestDroppingWhatABackupOfVersion1HadKeepsTheCurrentVersion`.
