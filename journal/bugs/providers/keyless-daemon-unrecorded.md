# Another mesh could prune the copies of a daemon with no key

- **Found by** a test of [an earlier fix](prune-foreign-copies.md), by a model.
- **Showed:** by reading. A daemon with no key that saw its folder read-only served it, and left no record there. The folder's other provider could then prune those copies.
- **Cause:** only a daemon with a key had to be recorded, and only if its store was there at the start.
- **Fix:** at its start and each minute, a daemon looks whether the folder records a provider's key. If so it must be recorded too, or it exits and names the file to make.
- **Cost:** such a daemon is down until its operator makes that empty file from where the folder can be written. Two folders are listed each minute.
- **A second part:** `provider prune` still ran on a folder that showed no key, and which such a daemon therefore served unrecorded. It now refuses that folder (`TestAFolderThatRecordsNoKeyIsNotPruned`). Every release since `55149a8` records the key, so only an older folder, or one copied without its records, must first be served with `--key`.
- **Test:** `TestADaemonThatCannotBeRecordedServesOnlyAFolderThatNobodyPrunes`.

Refusing every read-only folder would stop daemons that serve hashed data, which nobody prunes. A lock needs no write, but ends with the process and does not cross every share.
