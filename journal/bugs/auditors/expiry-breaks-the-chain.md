# Expiry cut the chain that proves the founders' verdicts

**Found by** an independent test of the clients, by a model. A [check of the limit](../../runs/checks-of-the-limits.md) proposed the fix.

**How it showed.** A roster had grown from 4 to 13. A copy of a verdict from before was refused, once a verdict in between had expired everywhere.

**Cause.** [Only the chain of roots](../../limits/retired-keys.md) can prove such a verdict, and servers deleted every head but the handovers. Those alone tie nothing before them.

**Not fixed. Two attempts failed.**

- Leaving each head in its epoch's folder failed two tests of retention, and each start and scrub would read all heads.
- Moving each head to `v1/expired/`, where the Go client looked for it, proved the old verdict (`74a74dec`). But an auditor's disk then grew by a file an epoch for ever, and `TestFiveHundredEpochsLeaveMemoryAndDiskFlat` failed: 244 files became 553. It was undone, since the old bug only refuses a verdict and accepts no false one.

A mirror that keeps every verdict avoids the bug.

**Test.** `TestKnownBugARosterThatHasGrownDoesNotVouchForItsFounders`.
