# Replaced files were served at one a second

**Found by** an independent test of the gateway's fixes, by a model.

**How it showed.** After 40 small files were republished, `wget` waited for about a second for each.

**Cause.** [A new version's date](gateway-dates.md) was always the next second, in case the old one had been served in this one.

**Fix.** The record says when the path was last served, and the gateway waits only if that is this second. Going by the old version's date alone was considered: it fails `curl -z` without `-R`, which sends the time of its download.

**Cost.** A path's record is written in each second in which it is served, and records have 48 bytes in place of 40.

**Test.** `TestManyReplacedFilesCostOneWaitInAll`.

**Since then,** [a published path keeps its bytes](../../decisions/published-paths.md). That ends this bug, and its fix and tests are deleted.
