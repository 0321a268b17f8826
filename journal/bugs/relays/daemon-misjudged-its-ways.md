# A daemon misjudged the ways to reach it

**Found** by independent tests of relays and of upgrades, by models.

| how it showed | cause | fix | test |
|---|---|---|---|
| One 429 from the reception took an open port off the URL for an hour. | Any error counted as a closed port. | Only the reception's 400 does. After any other, the way stays and is tested again. | `TestABusyReceptionLeavesAnOpenPortListed` |
| With its relays closed, a daemon took an hour to notice a new address. | It waited for a dead relay's tunnel to be dialled again. | Only relays that work count, and it looks at once when the last stops. | `TestClosedRelaysHideNoNewAddress` |
| Three hung relays ended `join`. | Each was tried alone, for 10 s. | After one failure, the next 16 are tried side by side. | `TestHungRelaysDoNotHoldBackAWayThatWorks` |
| A volunteer that moved, and went back before the next verdict, stayed listed at the closed address. | The listed address was compared only once, so that two daemons with one key do not take turns. | It is compared at each verdict, and replaced unless the reception reaches a daemon there. | `TestADaemonThatMovedBackAsksForItsAddress` |

**Cost.** A few more tunnels for a moment, and one dial-back an epoch while another address is listed.

An independent test of these fixes, by a model, found that a reception that was down counted as one that reached no daemon. A forgotten old daemon then listed itself again, and intact copies were marked lost. Only the reception's own refusal counts now, and the same test checks that. That [was not enough](../providers/reboot-lets-old-daemon-back.md).
