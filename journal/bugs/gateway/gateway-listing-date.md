# A sync through S3 fetched a replaced file at every run

**Found by** an independent test of the gateway's fixes, by a model.

**How it showed.** After one replacement, `rclone sync --use-server-modtime` never stopped fetching the file.

**Cause.** The object had [the gateway's date](gateway-dates.md), and the listing still had the file's own time.

**Fix.** Both take the date from the same record.

**Cost.** An S3 listing reads a record for each key, and writes those of paths that have been served.

**Test.** `TestAnS3ListingGivesTheDateOfTheObject`.

**Since then,** [a published path keeps its bytes](../../decisions/published-paths.md). That ends this bug, and its fix and tests are deleted.
