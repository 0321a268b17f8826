# Inspections blamed honest daemons for others' trouble

**Found** by an independent test of inspections, by a model, in four forms. Each took a failure for the provider's that was not.

| what happened | cause | fix | test |
|---|---|---|---|
| One slow relay of two failed a daemon. | A relay's turn was as long as the whole test. | A slow download is made again by each way alone. That needs no change at witnesses, as a shorter turn would. | `TestAProviderIsSlowOnlyIfEveryWayToItIs` |
| A daemon with `--download-rate 3kB` was convicted. | Only a monthly limit that was used up excused a long stop. | Any stated rate does. | `TestAStatedRateLeadsToAStopAndNoConviction` |
| After a new key, auditors counted its pauses as silence. | They check an order by the key in force, and the service signed for the newest. | It is not paused until three verdicts have the new key. | `TestADaemonWithANewKeyIsPausedOnlyOnceAuditorsGoByThatKey` |
| Two services counted each other's pauses as failed downloads. | Each excused only its own key's orders. | Any key that may inspect excuses. | `TestALongReadThatMeetsAnotherServicesPauseIsVoid` |

**Cost.** A relayed provider that is slow by every way gets one more download for each. A cheat that states any rate can be stopped for refusing downloads, and never convicted for it; one that stated a used-up limit could already.
A service that first starts between the adoption of a new key and its taking force does not know of the former one.
