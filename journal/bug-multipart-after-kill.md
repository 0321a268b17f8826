# A killed daemon left the parts of an upload in its bucket

**Found by** a reading of the code, and shown by an independent test of the connectors, by a model.

**How it showed.** After a SIGKILL during an upload of 100 MB, the unfinished parts stayed for good. They are billed, and no listing of objects shows them.

**Cause.** Only the process that began an upload aborted it.

**Fix.** The daemon and `hash --copy` abort the unfinished uploads of the store's own keys as they start.

**Cost.** One listing at the start. If both run on one store, the start of one can fail an upload of the other, which is then not confirmed.

**Tests.** `TestOnlyTheStoresUnfinishedUploadsAreAborted`.
