# An outage of the auditors made a fast line count as thin

- **Found by** a model, from the code.
- **Showed:** in a simulation, a daemon on 100 Mbit/s that answered 12 short reads a second rated its line as thin once the auditors were down. It would then ask for slower trials.
- **Cause:** a handshake that was refused or never answered counted as one that waited in the router's queue.
- **Fix:** before it calls a line thin, the daemon connects to the auditors that answered last, and waits for up to 15 s. They must answer, and late.
- **Cost:** two more connections at a time while a line seems thin. A silent cut of under half a minute can still look like a queue. Transfers still slow down at the start of an outage, which is the safe side.
- **Test:** `TestAnOutageOfTheAuditorsMakesNoLineThin`.
