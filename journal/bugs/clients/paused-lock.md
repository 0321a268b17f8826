# A paused gateway hung another with the same state folder

- **Found by** an independent test, by a model, that stopped one of two gateways again and again.
- **Showed:** the other gave no answer for 60 s, by path, by ID or on `/readyz`.
- **Cause:** the first was stopped while it held the folder's lock to record a verdict. The other waited for that lock with no limit, and held its own mutex meanwhile.
- **Fix:** the wait ends after 30 s with `ErrState`, which a gateway answers with 503. Callers queue for the mutex, so each would wait that long in turn. After one has given up, the next ones try only once.
- **Not chosen:** going on without the lock. The paused process could then write an older verdict over a newer one.
- **Test:** `TestALockThatAPausedProcessHoldsIsWaitedForOnlyOnce`.
