# `explain PROVIDER ITEM` failed in the epoch after a change

- **Found by** an independent test of the clients, by a model.
- **Showed:** after an import it exited with "no such change".
- **Cause:** it fetched the catalog up to the epoch's own version, and the search also reads the next epoch's.
- **Fix:** it fetches up to that one.
- **Cost:** none.
- **Test:** `TestACopyIsExplainedInEveryEpochAfterAChange`.
