# One failed read deleted the head of a handover for good

**Found by** a review of common causes, by a model.

**How it showed.** After one read error at each auditor's start, none had the head, and no new client got a verdict.

**Cause.** Dropping an old epoch deleted its folder if the head could not be read. Nothing fetched heads older than `--keep`.

**Fix.** A head that cannot be read stays, and its epoch is dropped later. Each pass of the mender walks back through the handovers, and fetches the heads and charters that it lacks.

**Tests.** `TestAHeadThatCannotBeReadIsKeptUntilItCan` in `internal/publish`; `TestWhatIsKeptForGoodIsMended` in `internal/auditor`.
