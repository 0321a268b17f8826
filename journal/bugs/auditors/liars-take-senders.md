# 32 auditors that stalled kept a change from all honest ones

**Found by** an independent test with faulty auditors, by a model.

**How it showed.** None of 65 honest auditors had the change after 90 seconds.

**Cause.** There were 32 senders, taken in the order of URLs, and each waited five minutes for every change.

**Fix.** A sender holds a place only while it posts, and loses it after 2 seconds plus the time for its bytes at 256 KiB/s. Each change has its own places, so liars that ask for a large old one hold up nobody who needs the newest.

**Cost.** More than 32 uploads can run at once.

**Tests.** `TestAuditorsThatStallCannotKeepTheSendersPlaces`.
