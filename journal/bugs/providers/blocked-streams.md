# Most commands ignored signals while a stream was blocked

**Found** by an independent test of the fixes to the clients, by a model. `archive export`, `archive files` and `job run` into a full pipe,
and `archive inventory -` on a silent one, outlived SIGTERM and SIGHUP.

**Cause.** The [fix for `get`](../clients/get-ignores-signals.md) covered only commands with an `--output` flag.

**Fix.** Every command's standard streams are wrapped once, and so are the lists that it opens by name. After a signal, reading fails at once.
Writing may block for one second in all, so that a stream which is being read still gets the last words.

**Cost.** What passes through those streams is copied once more.

**Test.** `TestAnInterruptEndsACommandOnAnyBlockedStream`. Its first form hung: two writers on one `io.Pipe` wait on a mutex, which stops virtual time.
