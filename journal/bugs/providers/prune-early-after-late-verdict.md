# A late verdict shortened the keep time

- **Found by** an independent check of records under load, by a model.
- **Showed:** one copy went after 5.2 epochs of 6. Ten earlier suspects are in [last-records.md](../../runs/last-records.md); whether they had this cause is unknown.
- **Cause:** the time was counted in verdicts alone. If the first of them came late, the last came less than the keep time after it.
- **Fix:** the keep time must also have passed by the daemon's clock. The clock can only lengthen the wait.
- **Cost:** a copy often stays for one more epoch.
- **Test:** `TestALateVerdictDoesNotShortenTheKeepTime`.
