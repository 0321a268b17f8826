# A repeated join undid later requests

- **Found by** an independent test, by a model, as a lead. It was then shown in a test of the daemon's record, and not on real processes.
- **Showed:** a member joined again, and ran `set`, `away` or `leave` while that join waited. The join was then repeated under a higher number, with its old terms.
- **Cause:** only a first join holds later requests back.
- **Fix:** a waiting join takes over the terms that the archive has granted since. It drops its payee once a later one waits, since the archive lets only one wait. A granted leave ends it, and the daemon goes on serving. A request is repeated if another process sent the join before its answer came.
- **Cost:** none.
- **Tests:** `TestAWaitingJoinUndoesNoLaterRequest`, `TestAWaitingJoinDoesNotCompeteWithALaterPayee`, `TestARequestIsRepeatedIfAnEarlierJoinWasSentBeforeItsAnswerCame`.

Holding later requests back would keep a provider from leaving for as long as its join waits.
