# A daemon whose clock had stood still could follow a retired quorum

**Found by** a test of an [earlier fix](poll-takes-first-head.md), and listed as a known issue. Such a daemon took a forged verdict about once in 26 times.

**Cause.** By its clock the roster could not have changed, so it asked only eight auditors, which might all be forgers.

**Fix.** It asks all the others before it takes a new verdict. [That option was measured before](../../decisions/paused-tracker.md), and refused for its load. A right answer counts for more.

**Cost.** With 300 auditors, in simulation, a daemon makes 308.5 requests an epoch in place of 16.5. With 40,000 daemons that is 11 a second at each auditor, nearly all within one slot (calculated). A silent auditor delays the look by 2 s more.
The test of the number of requests now allows those 292 further ones, and its limits on delay are the same.

**What remains.** If no address of the retired roster serves the true history, the daemon is a client that [retired keys mislead](../auditors/retired-keys.md). So is a single command under a clock that is over two epochs slow, if the `f`+1 auditors that it hears all forge.

**Test.** `TestATrackerWhoseClockStoodStillFollowsNoRetiredQuorum`, which was the known issue's.
