# `leave --cancel` was refused too early

- **Found by** an independent test of volunteers' requests, by a model, from the code.
- **Showed:** it was refused once the last copy had moved, some verdicts before `status` said "may switch off".
- **Cause:** the catalog did not tell a leaver's retirement from one by a person.
- **Fix:** a member's record says that it left at its own wish, and such a provider may take that back. Limits, approval of joins and `archive retire` hold, as for one that vanished. From the request on, `status` no longer tells it to delete its store.
- **Cost:** one more field at the record's end, which earlier releases ignore. A provider that one of those retired still needs `join`.
- **Option that lost:** a deadline would have to guess when the retirement is adopted. None is needed, since a leaver keeps its use of the invitation.
- **Tests:** `TestALeaveCanBeCancelledAfterTheLastCopyHasMoved`, `TestCancellingALeavePassesNoLimitAndNoPersonsWord`, `TestAProviderThatTakesBackItsLeaveDoesNotCountAsGone`.
