# The TypeScript verifier's `latest()` went back to an older epoch

- **Found by** an independent test of the clients, by a model.
- **Showed:** two verifiers shared a memory, and one waited for a stale mirror's charter. They returned 6 and then 4. `at(60)` followed by `latest()` gave 20.
- **Cause:** the memory was read once, before the fetches, and `at` never raised it.
- **Fix:** `latest` checks the memory again after its last wait, and `at` raises it.
- **Cost:** one more read of the memory for each call.
- **Test:** "a slow call does not return an older epoch than one that overtook it", and the test after it, in `verifier.test.ts`.
