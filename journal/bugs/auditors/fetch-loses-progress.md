# A daemon threw away a slow fetch, and needed room to verify a copy

- **Found by** an independent test of repair on real processes, by a model.
- **Showed:** items at a holder with a thin uplink were fetched from nothing in each round. Reading the code then showed that a full daemon could not confirm a copy that it had.
- **Cause:** an order that ran out of time lost its draft. Four slow fetches held all turns. An order for a stored item copied that into a draft.
- **Fix:** an expired order keeps its bytes, until another copy needs the room. A slow fetch gives up its turn. A stored copy is verified where it lies, in turns of its own, after its basis and time have been renewed so that pruning spares it. A record that cannot be saved is removed, so that an earlier `done` cannot answer for a later order.
- **Cost:** up to 20 fetches at once in place of four. An order no longer turns an intact hashed file into a copy in the store.
- **Test:** `TestAnOrderForAStoredCopyVerifiesAllOfItAndNeedsNoRoom`, and those in `pull/progress_test.go`.
- **A test of the fix,** by another model, found that an order was done with no sync, for a file that the operator had just copied in. The file and its folders are now synced once it has been verified (`TestAStoredCopyIsConfirmedOnlyOnceItIsSynced`).
