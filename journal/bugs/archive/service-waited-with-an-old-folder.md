# A service with an old folder never ended a long outage

**Found by** a record of real processes under load and faults. All auditors were down for over two epochs, just after the service's folder had been put back from a backup.
The mesh then made no verdict for the remaining 20 epochs.

**Cause.** The auditors held changes that no verdict had adopted, and the folder lacked them. The loop that gives the archive's word got "out of date", and dropped that error.
The loops that catch up need a verdict, and auditors that wait for the word serve none. A service that started after the auditors caught up as it started, so it was not affected.

**Fix.** The loop has moved from the command into the service, and ends its work as the others do: it catches up, and gives the word in its next round.
That is what `archive recover` and `archive submit` do by hand. The conditions for the word are unchanged.
