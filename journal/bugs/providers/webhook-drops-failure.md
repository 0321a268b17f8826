# The webhook never told of a failure that ended while its server was down

- **Found by** an independent test on real processes, by a model.
- **Showed:** all calls were refused until the provider passed again, and none came after that.
- **Cause:** only the present state was compared with the last one delivered.
- **Fix:** the last undelivered trouble is kept, and is told before its end.
- **Cost:** none. A restart of the daemon still forgets it.
- **Test:** `TestAFailureThatEndsWhileTheHookIsDownIsStillTold`.
