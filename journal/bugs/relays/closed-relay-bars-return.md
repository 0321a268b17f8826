# A closed relay kept a retired provider from returning

- **Found by** an independent test of volunteers' requests, by a model.
- **Showed:** its own port and one relay worked, and its request waited for good for the other relay.
- **Cause:** a daemon keeps two relays in its URL even if one is closed, and the service wanted every way of a retired provider to answer.
- **Fix:** its former relays may be silent if another way answers. Its direct way must still answer, since another home may have that address by now.
- **The same mistake:** a relay that closed before it was first listed held up a join or a new address. The daemon now drops such a relay (`TestADaemonDropsARelayThatClosedBeforeItWasListed`).
- **Cost:** none.
- **Test:** `TestAClosedRelayBarsNoRetiredProvidersReturn`.
