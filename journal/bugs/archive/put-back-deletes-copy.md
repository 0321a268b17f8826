# Putting a copy back deleted it in favour of a stub

- **Found by** an independent test of the daemon on real processes, by a model.
- **Showed:** the power failed while a copy was aside, and a restore was then cut short at the copy's path. At its start the daemon deleted the last whole copy.
- **Cause:** any plain file at the path was taken for a verified upload.
- **Fix:** the copy that is aside is deleted only if the other file hashes to the ID, and has been synced. If both are proved damaged, the longer stays. If one cannot be read and the other is not intact, both stay. `hash` had the same mistake, and now verifies an original before that replaces a stored file.
- **Cost:** one or two whole reads in that rare case, during which no upload is installed.
- **Test:** `TestPuttingACopyBackKeepsTheBetterOfTwoFiles`.
- **A test of the fix,** by another model, found that the daemon was never ready if root had restored the file, since it opened that for writing to sync it. It now opens it for reading. Windows cannot sync such a file, and goes on without (`TestAReadOnlyFileMayTakeThePlaceOfACopyThatIsAside`).
