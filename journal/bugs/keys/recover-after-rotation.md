# `recover` refused a backup after a new key and a new genesis

**Found by** an independent test of the upgrade and the operator's tools, by a model.

**How it showed.** After `rotate-key` and `found --anew`, the documented answer to a theft, `recover` said that the archive's own backup belonged to another mesh.

**Cause.** The new genesis had to have a key that the backup knew.

**Fix.** If it has not, `recover` follows the headers from the new genesis's change back to the folder's, by their hashes, before it writes the new genesis. So it takes no server's word.

**Cost.** In that case, one request for each change between the two geneses.

**Test.** `TestABackupFollowsAMeshThatWasFoundedAnewUnderALaterKey`.
