# A pause that no holder obeyed counted as a pass

**Found** by an independent test of inspections, by a model. With the service's clock five times to answer off, daemons refused every order. A borrower stayed clear, its pay became safe, and nothing told the operator.

**Cause.** A full answer counted as a pass even if there was somebody to borrow from, so that honest providers could work off a score.

**Fix.** Such an answer still lowers a score, and no longer counts towards the run that makes pay safe. The service counts pauses whose orders were refused as invalid, and reports trouble at a fifth.

**Cost.** A provider all of whose items have a holder that never pauses, such as a stock server, never has its pay made safe against a conviction for keeping. The borrower is still not caught until the clock is set, and then loses the pay of that time.

**Test.** `TestPausesThatHoldersRefuseMakeNoPaySafeAndAreReported`.
