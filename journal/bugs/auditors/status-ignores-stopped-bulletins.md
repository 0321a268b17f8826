# `status` exited with 0 while bulletins had stopped

**Found by** a comparison of the manual's pages, by a model. One page said that exit 0 means that nothing is amiss, and another that stopped bulletins do not change the exit code.

**Cause.** The reason for signing no bulletins was printed, but was not among the auditor's problems.

**Fix.** It becomes a problem after three minutes, the age at which the alert `BulletinStale` fires. Counting it at once would fail `status` after every restart of the mesh, when bulletins wait for up to 30 s.

**Cost.** `status` exits with 3 in a mesh where over a third of the auditors run a release that has no bulletins.

**Test.** `TestBulletinsThatStayStoppedAreAProblem`, which failed before the fix.
