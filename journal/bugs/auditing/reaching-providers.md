# Datagrams failed providers that connections would pass

- **Found by** an independent test of the project's own notes, by a model. A review of earlier fixes found that the tests stopped at lags of 3 s and stalls of 2 s.
- **Showed:** above 150 challenges a second, a daemon that answers in 3.5 s failed when its UDP was cut off. So did one that stalled for 3 s behind a busy uplink.
  One that served datagrams and refused connections, which is all that clients use, passed for up to three epochs.
- **Cause:** a standing was to say how clients' reads fare, and rested on reads of another kind. Resends, and connections that stood in late, also had less time than a client's read.
- **Fix:** every read opens a connection, as at hourly epochs it always did. The datagram and kept paths, the samples and the suspicion are gone from the auditor. Daemons still answer datagrams, since their protocol is published.
- **Cost:** [several times the processor time](../../../docs/reference/performance.md#one-challenge) above that rate, for auditors and providers. A provider that could serve its plan only by datagram now fails, as it does for clients that ask as often.
- **Tests:** `TestDatagramsHideNobodyAndHarmNobody`, on real processes, now wants those that refuse connections failed in the first epoch. In virtual time, `TestAProviderWithoutUDPPassesEveryReadThatItAnswersInTime`,
  `TestAStallOfThreeSecondsBehindABusyUplinkFailsNoRead` and `TestEveryReadThatAProviderIgnoresOverAConnectionFails`. The tests of resends, debts and suspicion went with their code.
  So at first did those of a busy machine with short queues, as an independent check noticed. `TestAShortStallOfABusyMachineFailsNoRead` and `TestAnOverloadEnds` are back, on connections, where what is dropped comes again each second.
  The brake on make-ups went too, which [was a fault](make-ups-overload.md).

## What failed

We first narrowed the path. The auditor timed each daemon, began a connection early enough for it, and held resends back after two late answers. That mended the first two cases as they were reported. On the way:

- Beginning each connection as late as the slot allows bunched half a slot's connections in one turn.
- Delaying resends after one late answer failed a read at 5% loss.
- Timing connections by the last sample let a stall bring early connections, which kept the queue full: 119 of 300 runs ended on real processes. With the least time of two epochs, none did.

It left these, and an independent test of it, by a model, found the last:

| fault | why it stayed |
|---|---|
| UDP is cut off before a slow connection has been timed | timing every daemon at the start is five times the plan |
| the stall, where each auditor has one run | it hears of the queue a slot later |
| a provider that refuses connections passes until it is suspect | a sample of 1 in 24 cannot show a tenth within one epoch, against `f` liars |
| a provider passes by datagram, and fails for good once it is suspect | with only a larger sample, one that refuses 15% would pass |
| a daemon that takes 2 s fails while a quarter of its datagrams are lost | |

No sample can end the third: a provider that refuses only the connections that were not made gives the auditor what a perfect one does.
