# After one stalled request, a mirror skipped all older history

**Found by** an independent test of the clients, by a model. It was a regression from [the fix for hung servers](end-of-history.md).

**How it showed.** A new mirror lacked every epoch from the stall backwards, and exited with 0. The one server that had them was healthy, and was asked nothing more.

**Cause.** One timeout made a server count as hung for a minute, and the others' 404s ended each search before it was heard.

**Fix.** A request that has waited 5 s is joined by a small one. A server that answers that is not hung.

**Failed attempt.** Never counting a named server as hung made each absent file cost 10 s again, beside one that was.

**Cost.** One small request for each transfer of over 5 s.

**Test.** `TestOneStalledRequestHidesNoOtherFileOfItsServer`.
