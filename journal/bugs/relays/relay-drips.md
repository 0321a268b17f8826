# One relay slowed uploads, failed jobs, or forwarded only health checks

**Found by** a review of the project's notes, by a model.

| showed | cause | fix | test |
|---|---|---|---|
| An upload of 4 MB took 4,000 s in virtual time, beside a quick relay. | Only a stall ended it. | While another way is open, a relay must take 8 KiB a second on average. Each miss halves that for the provider, so a thin line still finishes. | `TestAnUploadLeavesARelayThatDripsUnlessAllAreSlow` |
| A job whose reply dripped ran out of time, and so did the next. | Nothing after an answer's header counted against the way, and a timeout was final. | The way is tried last, and the client signs the job again. | `TestAJobWhoseReplyARelayDripsIsTriedAgainOnTheNextWay` |
| A relay that refused all reads stayed listed. | The daemon asked only for `/healthz`. | It also reads a sample that it keeps in memory. | `TestARelayThatForwardsOnlyHealthChecksIsReplaced` |

A source that drips had been dealt with already: its fetch gives up its turn (`TestSlowFetchesHoldUpNoOther`), and the archive [looks for a quicker way](../archive/slow-holder-never-repaired.md).

**Cost.** On a line of under 8 KiB a second for each upload, a sender's first uploads start again a few times. A relayed daemon whose jobs hang gets four tries, and not one. Each relay carries one more small read every 30 s.

**Options that lost.** A fixed least pace would bar thin lines. Waiting patiently on the last way lets the last relay drip.
A first version gave up on any upload that fell behind. One just under the pace then started again late, and took 6,949 s for 4,000. Now it does so only if starting again at the pace would end sooner.
Relays rightly refuse reads for a newcomer, so the daemon goes by its verdict. Going by whether another relay forwards them would let one liar get the honest ones replaced.

**Left:** a relay that [picks out the daemon's own reads](../../limits/selective-relay.md).
