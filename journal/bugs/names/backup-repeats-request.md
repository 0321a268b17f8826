# A restored folder undid a later request

- **Found by** an independent test of volunteers' requests, by a model, from the code.
- **Showed:** a backup had a mistyped payee that was still waiting. After a restore, the daemon had it listed over the correction.
- **Cause:** an unanswered request got the present time as its number, after an hour or after the answer `stale`.
- **Fix:** a request is numbered by when it was made, or last answered. So the archive cannot take it over a later one. If an answer shows a later number that the folder did not sign, the request is given up with that reason. The daemon's own requests, for its address and rate of trials, go on. A join that is given up still leaves the folder its name, since people back it up just then.
- **Cost:** a request is given up even if the later one had another topic, which the archive does not record. One that got no answer for a day takes one more exchange. The order is only as good as the provider's clock was.
- **Option that lost:** acting only on `stale` misses every backup that is over an hour old, whose request is renumbered before it is sent.
- **Tests:** `TestABackupRepeatsNoRequestThatWasOverruled`, `TestARestoredRequestIsGrantedUnlessALaterOneWas`.
