# A mirror kept damaged files and holes, and reported nothing missing

- **Found by** two independent tests of the clients, by models.
- **Showed:** after a flipped bit in three older files, `mirror` exited with 0 and `verify` from it failed. With `--follow`, epochs stayed missing after a few seconds in which one server said 404 and the rest 503. After a longer `--keep`, items could not be proved in the older epochs.
- **Cause:** a file that existed was taken to be right. Any one 404 meant that no server had an epoch, also in `job results` and `explain`. A following mirror never looked behind its last verdict, and pruned catalog versions were never built again.
- **Fix:** each pass looks at every kept epoch, and reads heads, tables, inputs and changes again in turn. Tree files have no checksum, so they are compared with a second build. `remote.Absent` needs over two thirds of the servers; any other failure is reported after the rest is copied.
- **Cost:** a single run reads all that is kept, checks its signatures, and imports the catalog once more, in as much room again. `--follow` spreads that over its passes. With more than a third of the servers down, `job results` and `explain` fail where they reach the end of history.
- **Test:** `client/mirror_test.go`.
- **Wrong turns:** asking for every server's 404 would let one dead or lying server fail each search that reaches the end of history.
