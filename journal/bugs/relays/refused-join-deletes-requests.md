# A refused join deleted unanswered requests

- **Found by** an independent test of volunteers' requests, by a model, from the code.
- **Showed:** a `leave` that waited was never repeated after a `join` with a wrong name.
- **Cause:** a join replaced the other requests when it was made.
- **Fix:** it replaces them when it is granted. Until then they are held back, and they go on if the archive refuses it or the reception turns it away.
- **Cost:** none.
- **Test:** `TestAJoinDeletesUnansweredRequestsOnlyIfItIsGranted`.
