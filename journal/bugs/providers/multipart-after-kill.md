# A killed daemon left the parts of an upload in its bucket

**Found by** a reading of the code, and shown by an independent test of the connectors, by a model.

**How it showed.** After a SIGKILL during an upload of 100 MB, the unfinished parts stayed for good. They are billed, and no listing of objects shows them.

**Cause.** Only the process that began an upload aborted it.

**Fix.** The daemon and `hash --copy` abort the store's unfinished uploads that are over a day old as they start, and those of an object once it is stored.

**Cost.** One listing at the start, and one after each upload in parts.

**Tests.** `TestOnlyTheStoresUnfinishedUploadsAreAborted`.

**A regression,** found by an independent test of the fix, by a model. The first fix aborted uploads of any age, so a second daemon's start failed the first one's upload.
