# History had holes: behind a gap of 8 epochs, or after `--keep` was raised again

**Found by** the project's own notes, and an independent test of the operator's tools, by a model.

**How it showed.** Epochs that peers served were never fetched. Verdicts that were fetched again had no item proofs.

**Cause.** Fetching stopped at 8 failures in a row, and pruned catalog versions were never built again.

**Fix.** Each pass goes back to the horizon, and each missing file has its own pause, of up to an hour. Versions that kept verdicts need are built in a second store from the kept changes, and moved in.
A verdict whose inputs no server has is kept all the same.

**Cost.** An auditor that keeps more than any of its peers asks them for each older verdict hourly, resting twice as long as it asks. Building versions again needs room for them.

**Tests.** `TestHistoryIsFetchedFromBehindAGapThatNobodyCanFill` in `internal/auditor`; `TestPrunedVersionsAreBuiltAgain` in `internal/format/catalog`.
