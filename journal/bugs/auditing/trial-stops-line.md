# A slow read held the whole line

**Found** by an independent test of the fixes to the clients, by a model. One file on a slow and a hung provider stopped all of a restore for 47 s.
After both its holders paused for 7 s, `get` stayed with the slow one, and took 115 s in place of 9.

**Cause.** A read that starves is tried again alone, and so waits for every running read to end, with all others queued behind it.
The trial then kept the line for a whole piece, and afterwards a racer could wait behind the very read that it was to race.

**Fix.** A read gives up its room after its next verified bytes if a trial is on, or if it has kept others waiting for 5 s. It goes on later from the same byte.

**Cost.** A new request each time, and the bytes that were on their way. Uploads cannot resume, so a trial still waits for those.

**Tests.** `TestAHungRacerStopsOtherDownloadsForOneTimeLimit`, `TestAfterAnOutageAFastHolderStillRacesASlowOne`.
