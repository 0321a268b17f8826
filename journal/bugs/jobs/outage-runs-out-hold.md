# An outage of the auditors ran out an honest provider's hold

**Found by** an independent check of a recorded load, by a model. All auditors were down from the moment that a held job's input came back, and the pay for 28 right jobs was forfeited.

**Cause.** A hold's time counted every verdict, also those of epochs in which nobody could re-run anything.

**Fix.** A thin verdict does not count. Claims are settled before a verdict is known to be thin, so the next one moves the hold on, and a hold lasts one verdict longer to allow for that.

**Cost.** A cheat's pay is held for one more epoch before it is forfeited.

**Test.** `TestAnOutageOfTheAuditorsRunsOutNoHold`.
