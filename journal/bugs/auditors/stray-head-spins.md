# A stray file in the TypeScript verifier's folder made `latest()` loop for ever

- **Found by** an independent test of suspected faults, by a model.
- **Showed:** with a file in the state folder that ends in `.head` and has no number, `latest()` never returned.
- **Cause:** its epoch was NaN, which is never below another, so `load` took the file for just replaced and tried again.
- **Fix:** only names that the verifier writes are counted.
- **Cost:** none.
- **Test:** "stray files in the memory's folder are passed over".
