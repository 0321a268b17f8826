# After a power cut, `job batch` could not resume

- **Found by** an independent test of disk faults, by a model.
- **Showed:** on ext4 the results ended in zeros, and every later run refused the file. The last seconds of results were gone.
- **Cause:** lines were synced only at the end, and ext4 can commit a file's length before its data.
- **Fix:** each line is synced, and so is the file's name. A line with zeros is cut off, or blanked if whole lines follow it. A file with other content and no result of this batch is still refused, unchanged.
- **Cost:** one sync for each job, outside the lock so that parallel jobs share them.
- **Test:** `TestABatchResumesWhateverAPowerCutLeftUnwritten`, `TestABatchLeavesAnotherFileAlone`.
