# A cut-off gateway listed old names

**Found by** two independent tests of the gateway and one of a record of requests, by models.

**How it showed.** It gave 404 for a published file and said that it was ready, so a sync could delete files. That happened until a slot after each cutoff, for a minute after it had caught up, for a day after one request under a fast clock, and for as long as its clock was slow.

**Cause.** It doubted a verdict only once the next was late. It kept any success of that check until a time on the wall clock, for whichever verdict. And `Next` stayed with one auditor until the local clock said that a verdict was due.

**Fix.** Doubt begins at the cutoff, or at once if a verdict has come over 10 s before its time. A quorum's word is kept with its verdict's root, for a second by both clocks. `Next` changes server after each full wait. The metric `verdict_epoch` keeps its value in doubt.

**Cost.** While it is in doubt and in use, a gateway asks each auditor once a second. One that reaches only mirrors holds requests from each cutoff until the verdict is there. A waiting client changes connection every 25 s. A clock that is slow from the start goes unnoticed until the first new verdict: such a gateway, if cut off, has the same inputs as one whose clock is right. Only a quorum's word at all times would cover it, and every gateway would then fail with each outage of the auditors. That was wrong: [the servers' dates show it](gateway-starts-with-slow-clock.md).

**Tests.** `client/cut_off_test.go` and `client/gateway_test.go`.
