# A change of charter in a gap hid a replaced roster's verdicts, and `job results` failed at a handover

**Found by** an independent test of the clients, by a model. Both came with the fix for [retired keys](retired-keys.md).

**How it showed.** A mirror had every head that ties epoch 2 to the new roster, and a later gap in which a parameter had changed. `verify --epoch 2` refused it.
And `job results` gave no records at all once its range reached the kept handover of a replaced roster.

**Cause.** The search for a verdict that the present roster vouches for stepped to each charter's first head, which expires, and not to the handover before it, which does not.
`job results` knew only absent verdicts as gaps, and a handover's head is there but cannot be tied.

**Fix.** Go and TypeScript try the handover too. `job results` lists an epoch that it cannot tie as not searched, if its inputs are gone anyway. Each costs a request or two, on those paths only.

**What remains.** The same test found that a roster which has only grown, from 4 to 13, does not vouch for its founders' verdicts either, so a gap hides those. The second version read them.
By today's roster all four could be lying, and accepting them would undo that fix: `TestKnownBugARosterThatHasGrownDoesNotVouchForItsFounders`.

**Tests.** `TestAChangeOfCharterInAGapHidesNoEarlierVerdict`, its twin in `web/verifier/test/retired.test.ts`, and `TestResultsAreListedPastTheKeptHandoverOfAReplacedRoster`.
