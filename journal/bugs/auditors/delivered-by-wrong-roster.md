# Commands took their exit code from the wrong roster's quorum

- **Found by** independent tests of the core and of the operator's tools, by models.
- **Showed:** in a mesh that had grown from four auditors to five, a command exited with 0 when three held its change, and a rival then displaced it.
  The other way round, a change that a quorum held was called undelivered, when one auditor moved with its key behind another change of roster.
- **Cause:** a quorum of either of two rosters was enough, of which one might have left office long ago. Seats counted by their URLs in those rosters.
- **Fix:** a quorum of the newest roster must hold the change too. In earlier rosters a seat counts wherever its key is.
- **Not taken:** counting the former roster until the newest is adopted. A change that is not due yet outlasts it.
- **Cost:** `submit` exits with 1 while a pending roster has no quorum up, even if the one in office holds everything.
- **Tests:** `TestAQuorumOfAFormerRosterIsNotEnough`, `TestAnAuditorThatMovesFillsItsEarlierSeatOnlyWithItsKey`.
