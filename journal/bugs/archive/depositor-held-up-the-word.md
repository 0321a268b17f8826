# A busy depositor kept the mesh stopped after a long outage

- **Found by** an independent record of requests under faults, by a model.
- **Showed:** with one import every 3 s from another folder, no verdict came in the 182 s after the auditors were back. With no imports it took 7 s.
- **Cause:** a service whose folder was out of date caught up, and left the word to its next try, by which time it was out of date again.
- **Fix:** it tries again at once, up to five times. The same script then had a verdict after 7 s, in one run.
- **Left:** folders that signed between each catching up and the word still delayed it, until [no pending change held up the word](pending-change-held-up-the-word.md).
- **Test:** `TestAFolderThatLacksAnUnadoptedChangeCatchesUpToGiveTheWord`, which used to allow two calls.
