# rclone saved a listing in place of a folder

**Found by** an independent test of the gateway's fixes, by a model.

**How it showed.** A sync with the `http` backend began while the gateway was in doubt. On a retry it saved the folder's page of links as a file, and exited with 0.

**Cause.** rclone sends `HEAD` to learn whether its source is a file, and took [the 202](rclone-deletes-in-doubt.md) for a yes, as it does the 503 of the last release. Its later `GET` followed the redirect to the listing.

**Fix.** That `GET` gets 409, so rclone fails. It asks for real listings with a final slash.

**Cost.** That sync must be run again.

**Test.** `TestRcloneGetsNoListingForAFolderThatItTookForAFile`.

**Since then,** [rclone's `http` backend gets no listings](readers-tools.md). That ends this bug, and the answers 202 and 409 are deleted.
