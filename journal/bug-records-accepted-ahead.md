# Records that were accepted for a later epoch go unpaid after a change of charter

**Found by** an independent test of jobs, by a model. **It is not fixed, and no fix has been tried.**

**How it showed.** `job batch` filled the next epochs, and the archive then removed the client: 276 of 582 accepted records were never paid. Removing three auditors of seven lost 7 of 587.

**Cause.** Auditors accept records up to four epochs ahead, and a verdict fixes charters only two ahead.

**What could fix it.** Putting a record off only as far as the charter is fixed, which leaves a surge two epochs of room in place of five. Or counting it by the clients of its job's epoch, with an auditor that loses its seat handing its records on.

**Test.** `TestKnownBugARecordThatWasAcceptedAheadIsUnpaidOnceItsClientIsRemoved`, expected to fail.
