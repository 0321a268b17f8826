# A daemon with a wrong clock took the first head that it was given

**Problem.** [Following one head](../../decisions/following-one-head.md) made two things worse. A poller whose clock had stood still across a change of the roster took a verdict that the retired auditors had forged, though one of them was honest.
And one with a slow clock asked a single server in each slot, so liars delayed its verdicts by up to 26 minutes in simulation.

**Cause.** `Poll` ended its search at the first certified head that its clock called due. No machine can tell that its own clock has stopped.

**Fix.** It asks eight random servers at once, and weighs all answers that come within two seconds of the first good one. A head beyond the announced epochs, or two histories, lead to `Latest`.
Once a verdict has shown the clock to be slow, it asks eight servers at every look at which the next verdict may be out, going by when earlier ones came.

Simulated with 300 auditors over 24 epochs, as means of 20 runs:

| requests an epoch | before | after | longest delay |
|---|---|---|---|
| a calm mesh | 12.5 | 16.5 | a slot |
| a third forge verdicts | 28.7 | 19.3 | a slot |
| the clock is a day slow, and a third hold back | 14.2 | 18.4 | a slot |

| what we tried first | requests an epoch |
|---|---|
| With a slow clock, ask eight throughout the last slot and a half | 26, and up to 35 |
| Ask eight whenever one server claims a new verdict, without checking that claim first | 39 with forgers |

**What is left.** If a quorum of retired auditors still serves a forged history, all eight are theirs about once in 26 times, by calculation. That matters only to a daemon whose clock stood still for over two epochs.
`Latest` is no cure for that, since it then stops at the quickest third. `TestKnownBugATrackerWhoseClockStoodStillCanFollowARetiredQuorum` shows it.

No sample within the budget removes that. One request a second at each of 300 auditors is 27 an epoch for each of 40,000 daemons. [paused-tracker.md](../../decisions/paused-tracker.md) measures larger samples. These options were only calculated:

| option | why not |
|---|---|
| Ask `f+1` once an epoch | It is 3.7 requests a second, and the forgers are `2f+1`, so it is still a sample. |
| Ask one other auditor at each look | That is done already. It finds the true history only after the forged verdict was taken. |
| Ask 15 in place of eight | It uses the whole budget, and still fails once in 480 times. |

**A second cause.** A test failed once on a crowded machine. The sample had proved the true verdict, which was beyond the announced epochs and so led to `Latest`.
That search began from nothing, and stopped at the quickest forgers. It now begins with the sample's answers. The test is `TestATrackerKeepsWhatItsSampleHasProved`.

**Tests.** `TestRetiredAuditorsDoNotMisleadAPollerWhoseClockStoodStill`, and `TestATrackerLearnsEachVerdictInTimeWithFewRequests`, which now allows a slow clock no extra delay.
