# With a full or read-only store, the daemon stopped following the mesh

**Found by** an independent test of providers and connectors, by a model.

**How it showed.** It ran a withdrawn client's jobs, refused a new client's, and admitted no losses.

**Cause.** Its client records each verdict in the store, and uses none that it cannot record. That suits a reader, which then gives no answer. The daemon went on under the last charter.

**Fix.** The daemon's client warns, and goes on from memory. It still reads the record, and never goes back while it runs. Other clients are unchanged.

**Cost.** After a restart on such a disk the daemon's floor is the last verdict that it could record, as it was before.

**Tests.** `TestAServerThatCannotRecordFollowsFromMemoryAndNeverGoesBack`.

**Tried.** Keeping the record with the daemon's notes was not taken: on a machine with one disk, those are full too.

**Replaced.** A server now [uses no verdict that it has not recorded](../../decisions/unrecorded-verdicts.md), and the tests of going on from memory went with that code.
