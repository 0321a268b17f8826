# A daemon deleted the rate of trials that the archive had set

- **Found by** an independent test of clients on real processes, by a model.
- **Showed:** a daemon on a thin line asked for 3, and the archive then set 7. When the line got faster, the daemon asked for the usual rates, and the 7 was gone.
- **Cause:** both wrote one record.
- **Fix:** each has its own, and auditors use the lower.
- **Cost:** the archive can no longer raise or remove a rate that a daemon has asked for. No release had either record.
- **Test:** `TestAProviderOrTheArchiveStatesARateOfTrials`, which had required the bug.

Deleting a rate only if it equals the daemon's would fail in the usual case, where both are 3.
