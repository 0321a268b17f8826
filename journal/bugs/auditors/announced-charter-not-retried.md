# A client did not ask again for an announced charter

**Found by** a model, reading the client's code.

**How it showed.** In a test: one 503 for the charter of a new roster left a client at the old roster's last verdict, though a server then had the charter.

**Cause.** Announced charters were fetched only with a new verdict, and the next one may come only from the auditors that they list.

**Fix.** A search that confirms the recorded verdict also fetches what that announces and is not kept.

**Cost.** Up to 2 s for each such charter in each search, while no server gives it.

**Test.** `TestAnAnnouncedRosterThatCouldNotBeFetchedIsAskedForAgain`.
