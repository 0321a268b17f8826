# A crash while the names were being stored left uploads that were never pruned

**Found by** the project's own notes, and reproduced by a model.

**How it showed.** After three such crashes, five to eight parts of the names stayed on the providers' disks for good.

**Cause.** The names are uploaded before they are listed, and `prune` deletes an unlisted item only once a change has dropped it.

**Fix.** The archive notes what it is about to upload. When the names are next stored, whatever is still unlisted is listed with no holder, and dropped.

**Cost.** One synced file for each storing of the names, and two more changes after a crash or a failed upload.

**Test.** `TestNamesThatWereUploadedAndNeverListedAreDropped`.
