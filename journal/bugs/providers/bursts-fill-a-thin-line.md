# One reader's bursts of small files failed a provider on a thin line

- **Found by** an independent test of clients on real processes, by a model.
- **Showed:** on 512 kbit/s, a reader fetched 48 files of 15 kB at once, every 12 s. The sound provider failed 4 of 5 epochs when this was repeated. With the fix it failed none.
- **Cause:** 32 answers could send at once on a link that had been idle, or lightly used. Their first segments alone made a queue of 1.5 s, and the places were cut only after it had grown further.
- **Fix:** 8 begin, and the number doubles in each round with no queue. If leases run out and no reader has taken anything for a second, 32 may send. Otherwise readers that have vanished would hold the few places for long.
- **Cost:** a burst on a fast line takes two more round trips. In virtual time, 48 small files from 100 ms away took 0.63 s, against 0.43.
- **Tests:** `TestBurstsOfSmallFilesLeaveAThinLineToChallenges`, `TestABurstIsSoonLetThroughOnALinkWithRoom`.

| first places, in virtual time | longest queue on 512 kbit/s | on 256 | slowest group of 64 readers 400 ms away, on 20 Mbit/s |
|---|---|---|---|
| 32 | 3.5 s | 6.9 s | 2.4 to 3.9 s |
| 8 | 1.1 s | 1.4 s | 2.8 to 3.8 s |
| 4 | 0.7 s | 1.1 s | 4.2 s, too near a reader's limit of 5 |

Remembering the last number of places was not built, since it leaves the first burst as it was.
