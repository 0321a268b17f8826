# `hash` left links to private files

- **Found by** an independent test on real processes, by a model.
- **Showed:** a tar file was made again with a secret key in it. `hash` said that it left the file out, and nginx served it under its old ID. Hashing a disk with a member's store on it also published the URL of its webhook.
- **Cause:** `hash` removed only the link for the file's new ID. It did not count `member` among the store's own folders.
- **Fix:** each run removes every link that leads to a file in which it found a key, or into `member`, and leaves that folder out.
- **Cost:** a run reads all of the store's links once.
- **Test:** `TestHashingLeavesNoLinkToAFileThatNowHoldsAKeyOrToAMembersFiles`.
