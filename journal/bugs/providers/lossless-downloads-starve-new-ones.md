# Downloads without losses kept new ones from starting

**Found by** CI. In `TestDownloadsThroughRelaysDoNotDelayChallengesOnAThinUplink`, four of eight downloads got no byte in 5 s, while the other four filled the line.

**Cause.** Losses cut a daemon's places for sending to one. [A connection without losses may then still send](lossy-reader-slows-all.md), but it counted against that one place.
So the place was never free, and a new connection could never show that it loses nothing. The number of places could not grow either, since more were sending than it allowed.
The four survivors are `leastPlaces`, which pointed here. We inferred the brief spell of losses in CI, and reproduced the rest in virtual time.

| in virtual time, on 2 Mbit/s, beside 1, 3 or 4 sound downloads | longest wait of a new one, s |
|---|---|
| before | 26, 30, 23 |
| sound connections use only the places that were cut | 1.8, 2.7, 4.1 |
| **and while they send, the places may grow at once** | **1.0, 1.2, 1.3** |

The first change alone was too near a reader's 5 s. Our first version of it also spun: a sender with losses gave up its place because of the exempt ones, and got it back at once.

**Cost.** None was seen. A queue of three packets loses 12 to 13% of them, as before. Beside a lossy reader, 5 MB take 0.57 s.

**Test.** `TestDownloadsWithoutLossesDoNotKeepNewOnesWaiting`, which fails without the fix.
