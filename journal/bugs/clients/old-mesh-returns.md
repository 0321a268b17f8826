# After a mesh was founded anew, the old one's verdicts were accepted again

- **Found by** an independent test of the clients, by a model.
- **Showed:** the old auditors kept running. Their higher epoch was accepted, and the new mesh's verdict was then refused.
- **Cause:** the client's state compared only epochs.
- **Fix:** the state folder also records the first epoch of the newest mesh that it has accepted, in `founded`, and refuses a mesh that began earlier. The file `highest` is unchanged, so older clients can share the folder.
- **Cost:** one small read for each new verdict. A folder of an earlier release gains the file when it is next used with the new genesis.
- **Test:** `TestPromise5AnOldMeshStaysRefusedThoughItsAuditorsGoOn`.
