# A duplicate's folder that was moved passes for deleted

**Found** as a lead from an independent test, by a model, and confirmed with a daemon in one process. **Open. No fix was tried.**

**How it shows.** Two hashed files have the same bytes. The spare one's folder is moved into another folder, and is not hashed again. When the linked file is deleted, the daemon admits the copy as lost, though the bytes are still on the disk. The manual said that it would only be unavailable.

**Cause.** [An earlier fix](moved-data-never-lost.md) takes a folder for deleted once the one above no longer holds it. Telling a move from a deletion would take a search of the whole disk, and waiting in both cases would undo that fix.

**Test.** `TestKnownBugADuplicateWhoseFolderWasMovedPassesForDeleted`.
