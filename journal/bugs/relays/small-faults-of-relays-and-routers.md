# Four small faults of relays and routers

**Found by** an independent test of relays and port mapping, by a model, from the code. Each test below failed before its fix.

| showed | cause | fix | test |
|---|---|---|---|
| A relay's monthly limit began again. | A clock that was briefly in another month reset the count. | It shares the daemon's count, which keeps the month before. | `TestAClockThatIsBrieflyInAnotherMonthKeepsTheCount` |
| A sender never learned that the disk had filled during a relayed upload. | The daemon signed the part that it had read, whose length the sender cannot know. | It signs 507 as if it had read nothing, which earlier senders accept too. | `TestASenderLearnsThatADiskFilledInTheMiddleOfARelayedUpload` |
| A slow reader's download of 330 kB took six requests. | Its own delay ended each relay's turn, and what was buffered was sent again. | Only time spent waiting for the relay counts. | `TestASlowReaderDoesNotEndARelaysTurn` |
| With a fake UPnP router that renews nothing, a renewal changed the port. | Any refusal was taken for another machine's mapping. | If the mapping is the daemon's own, it is deleted and made again. | `TestARouterThatRenewsNothingKeepsItsPort` |

**Cost.** With such a router, the port is closed for a moment at each renewal.
