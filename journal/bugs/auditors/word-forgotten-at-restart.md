# After a restart, an auditor asked again for a word that it had been given

**Found by** a model that read [the wait for seals](forgotten-acknowledgement.md).

**How it showed.** In a simulated mesh of seven with two down, `archive vouch` ended a damaged auditor's wait for seals. It restarted, recovered while one of the two was briefly back, and then held up the next verdict until a second word.

**Cause.** The log said which epochs were forgotten, but only memory said that their wait had been ended.

**Fix.** The log has that too, for the epochs that are forgotten when the word comes. Nothing more is acknowledged in those, so the word gives up no more after a restart than before. It no longer covers a loss that is found later.

**Not changed.** After a long outage, a word still counts for one start. A disk that is rolled back whole would bring a stored one back, and sign a final epoch again.

**Cost.** A new kind of record. An earlier release takes it for damage, and asks its peers, as it does after the loss itself.

**Tests.** `TestAWordThatEndedTheWaitForSealsOutlastsARestart`, which failed before the fix, and `TestAWordDoesNotEndTheWaitForSealsAfterALaterLoss`.
