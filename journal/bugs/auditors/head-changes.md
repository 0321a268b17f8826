# A published head changed after a restart

**Found by** an independent test of agreement and recovery, by a model. A reader saw two different heads for one epoch, with the same root, in a file that is served as immutable.

**Cause.** Each auditor has its own certificate for a verdict. One that fetched an epoch's inputs stored another server's head over its own. The mending of history had already stopped doing that,
but a mirror still did, and so did publishing an epoch again, and putting back a head that was withheld with its damaged table.

**Fix.** The published folder itself keeps the head that it first served, if that still verifies.

**Cost.** One certificate is checked when two heads differ.

**Test.** `TestAPublishedHeadIsReplacedOnlyIfItIsDamaged` in `internal/publish`.
