# One faulty auditor upset the search for the end of history

**Found** by an independent test of the fixes to the clients, by a model.

1. While a verdict announced the replacement of a dead auditor, and that had not started, `mirror` and `job results` exited 1.
2. With one auditor hung, `mirror --follow` fell 15 epochs behind in a minute.

**Cause.** A file is absent once over two thirds of the servers say so. The announced auditors counted among those, which made two of five faulty.
And each of the 16 missing epochs that a mirror asks for again waited 10 s for the hung one.

**Fix.** Announced auditors are asked, but have no say. A server that timed out in the last minute is asked last, and is not waited for if the others show that the file is absent.

**Cost.** If that server recovers and has the only copy, the file is still reported missing for up to a minute. One that stays hung costs 10 s once a minute.

**Tests.** `TestAnAnnouncedAuditorThatIsDownDoesNotFailASearchOfHistory`, `TestAHungServerDelaysASearchOfHistoryOnce`.
