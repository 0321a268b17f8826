# With `..` after a link, `get -o` replaced another file and `provider hash` published another folder

- **Found by** an independent test of the clients and connectors, by a model.
- **Showed:** `current` led to `releases/5`. `get -o current/../report` overwrote `./report`. From inside `current`, `hash ../films` listed `./films`.
- **Cause:** `filepath.Abs` and `filepath.Dir` remove `..` as text, and the system takes it for the parent of where the link leads.
- **Fix:** links are resolved first, for outputs, for the hashed folder and for the store.
- **Cost:** none.
- **Test:** `TestDotDotAfterALinkLeadsWhereTheSystemSays`, `TestAnOutputNeverReplacesALink`.
