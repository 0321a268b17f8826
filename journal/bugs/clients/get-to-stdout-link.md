# `get -o` replaced a link to standard output

- **Found by** an independent test of the clients, by a model.
- **Showed:** with output redirected to a file, the first read replaced that file and the second replaced the link. Both exited 0.
- **Cause:** the path was resolved with `EvalSymlinks`, and where that failed, the link itself was renamed over. `get` and `writeOutput` each had that logic.
- **Fix:** one function follows the links one by one. An open descriptor is written through at its position, with no summary if it is standard output. A link that leads nowhere gets its target made. Exports and evidence files share it, and now sync their folder too.
- **Cost:** none.
- **Test:** `TestAnOutputNeverReplacesALink`.
