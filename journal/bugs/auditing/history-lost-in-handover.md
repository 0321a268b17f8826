# Replacing the roster by `add` and `remove` lost old verdicts

**Found by** the project's own notes, and shown by an independent test, by a model.

**How it showed.** Once the old auditors had stopped, half of the epochs were on no running auditor, and `rewards` could not pay.

**Cause.** Newcomers were asked for history only in the change that added them. Their answer was also too kind: it turned true for good after one pass, whatever that had failed to fetch, and however many epochs had gone by meanwhile.

**Fix.** Every seat is asked when auditors leave. An auditor says that it has history only after a pass that ended within one verdict of its latest, with each missing file asked for three times.
It says so no longer once it skips an epoch. Files behind 8 missing verdicts in a row are fetched, but not waited for.

**Cost.** A handover waits about 5 s longer if some verdict is on no server.

**Tests.** `TestHistoryIsNotFetchedWhileAVerdictThatWasAskedForOnceIsMissing` in `internal/auditor`, and the tests of readiness there.
