# A gateway with a full disk forgot its downloads at a restart

**Found by** an independent test of the gateway, by a model.

**How it showed.** The state disk was full. A download broke, the file was replaced, and the gateway was restarted. `wget -c` then joined two versions, and exited with 0.

**Cause.** The record of downloads is a sparse file, so a new page needs space. Pages that could not be written were kept in memory, and the download went ahead.

**Fix.** A download by path gets 503 until the record is on the disk. Reserving the file's 64 MiB at the start was not built: it does nothing for a disk that is full already, or read-only.

**Two more holes,** found by an independent test of that fix, by a model. A page that could not be read was taken for empty, and later written over the real one. It is now dropped, and its download refused.
A page in memory was also written over what another gateway had recorded meanwhile. It is now dropped if the file has changed.

**Cost.** A gateway with a full state disk serves no new download by path. Listings, reads by ID and ranges with `If-Match` go on. Otherwise a download takes one more lock in memory.

**Tests.** `TestNoDownloadBeginsThatARestartWouldForget`, `TestATableThatCannotBeOpenedForAMomentForgetsNothing` and `TestAPageFromMemoryErasesNothingThatAnotherGatewayWrote`. Each fails without the fix.

**Since then,** [a published path keeps its bytes](../../decisions/published-paths.md). That ends this bug, and its fix and tests are deleted.
