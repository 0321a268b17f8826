# Datagrams failed providers that connections would pass

- **Found by** an independent test of the project's own notes, by a model. A review of earlier fixes found that the tests stopped at lags of 3 s and stalls of 2 s.
- **Showed:** with 50 s epochs, a daemon that answers in 3.5 s failed when its UDP was cut off. So did one that stalled for 3 s behind a busy uplink.
- **Causes:** a slow daemon got an early connection beside each datagram, which used up its debt, so it had none when it needed one. Other connections began too late for the slot. After a stall, resends of answers that were only queued kept the queue full.
- **Fix:** the auditor times each daemon. A connection begins early enough to get the time that it needs, and a read with no time for both paths is ordinary. After two late answers, resends wait. A late answer holds off make-ups and contests, as a resend did.
- **Cost:** a daemon that takes about 2 s gets some of its reads over connections, and one that takes 3.1 s gets all. Quick daemons are read as before.
- **Tests:** `TestLosingUDPFailsNoReadOfAProviderThatAnswersInTime`, with lags up to 4.8 s, and `TestAStallOfThreeSecondsBehindABusyUplinkFailsNoRead`.

## What failed

- Beginning each connection as late as the slot allows bunched half a slot's connections in one turn.
- Delaying resends after one late answer failed a read at 5% loss.
- Timing connections by the last sample let a stall bring early connections, which kept the queue full: 119 of 300 runs ended on real processes. With the least time of two epochs, none did.

## Still open

Each has a `TestKnownBug…` in `internal/challenge/route/known_test.go`.

| fault | why it stays |
|---|---|
| UDP is cut off before a slow connection has been timed | timing every daemon at the start is five times the plan |
| the stall, where each auditor has one run | it hears of the queue a slot later. The daemon would have to hold back repeats, which was not tried. |
| a suspect that cannot serve its plan over connections keeps failing | that is the standing that connections give. With only a larger sample, one that refuses 15% would pass. Asking it less often would make auditors look absent to scoring. |
| a provider that refuses connections passes until it is suspect | a sample of 1 in 24 cannot show a tenth within one epoch, against `f` liars |

The last two pull in opposite directions, and only reading everything over connections ends all four. That costs an auditor about 130 µs a challenge in place of 25,
and a provider five times the work. Hourly epochs already do so.
