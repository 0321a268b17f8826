# A clock that had been wrong reset the monthly limit, and barred requests

- **Found by** an independent test on real processes, by a model.
- **Showed:** one request under another month's date gave a daemon its downloads back. After a request at 40 hours ahead, a daemon whose clock was right again could not change its address.
- **Cause:** any change of month cleared the count. Request numbers started again only if they were two days ahead, though the archive takes none that is one day ahead.
- **Fix:** the count before the present one is kept, and returns with its month. Numbers over a day ahead start again from the last that the archive took.
- **Cost:** none.
- **Test:** `TestAClockThatIsWrongForAWhileDoesNotResetTheMonthsCount`, `TestAClockThatWasAheadBarsNoLaterRequest`.
