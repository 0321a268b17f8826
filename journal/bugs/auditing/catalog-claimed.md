# `verify --catalog` deleted a mirror's files

- **Found by** an independent test of the clients, by a model.
- **Showed:** pointed at a mirror's folder while that was empty, and again later, it deleted 32 files, and item proofs of four epochs failed.
- **Cause:** the client's mark on a folder that it had found empty was never taken away.
- **Fix:** every writer that is no client removes the mark when it locks the store, and the client looks again before it trims.
- **Cost:** one `stat` for each write to a catalog.
- **Test:** `TestVerifyDeletesNothingFromAFolderThatAMirrorFilledLater`.
- **Options that lost:** a mark written by the other programs would need space at their start, when the disk may be full.
