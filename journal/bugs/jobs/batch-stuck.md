# `job batch` never got past 20 unrunnable items at the start of its list

- **Found by** an independent test of jobs, by a model.
- **Showed:** 40 files over `job_input_bytes` came first, and three runs gave none of the other 60 a result.
- **Cause:** every error counted towards giving up, and each run began with the same items.
- **Fix:** an item that is too large or not listed does not count. Other errors may be the fault of the item or of the module, so they count, and items that gave no result go last in the next run.
- **Cost:** none.
- **Test:** `TestOnlyFailuresThatAreNotTheItemsOwnStopABatch`.
