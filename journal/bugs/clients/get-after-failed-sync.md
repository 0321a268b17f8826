# After a failed sync, a second `get -o` or `restore` called a corrupt file verified

- **Found by** an independent test of the clients, by a model.
- **Showed:** the output disk failed at write-back and `get` exited 1. Run again, it exited 0, and after a remount 5,632 of 7,680 blocks were wrong.
- **Cause:** the part file was kept. Linux marks pages clean when it fails to write them, so the second run hashed them from the cache, and its own sync had nothing to write.
- **Fix:** `durable.Resumable` removes a part whose sync fails. A part that it finds is synced and dropped from the cache before use, which covers a process that was killed before it saw the error.
- **Cost:** a resumed read hashes its part from the disk, and one whose sync failed starts over.
- **Test:** `TestBytesThatFailedToSyncAreNotResumed`. Dropping the cache is shown only on a real failing disk.
