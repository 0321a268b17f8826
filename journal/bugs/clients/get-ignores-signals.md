# `get` ignored SIGINT and SIGTERM while its pipe was full

- **Found by** an independent test of the clients, by a model.
- **Showed:** it still ran after six signals.
- **Cause:** a signal only ends a context, and a blocked write does not watch one.
- **Fix:** whatever writes to a stream runs on its own goroutine, which the command leaves behind when interrupted. That covers `export` and evidence files too.
- **Cost:** none.
- **Test:** `TestAnInterruptEndsAWriteThatNobodyReads`.
- **Wrong turns:** a goroutine for each write needed a copy of every buffer.
