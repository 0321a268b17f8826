# One relay made the archive give up on a provider

**Problem.** Three providers each had three relays. The first passed health checks, and spoiled uploads in one of five ways: it faked success, hung up, changed a byte, replayed an answer or forged "no room".
No false copy was listed. But `archive place` exited with 1 all five times, with items short of copies, and `archive import` failed to store the names.

**Cause.** The transport cannot repeat a request whose body is used up, and `place` counted the error against the provider. Uploads run side by side, so one bad moment gave enough failures to give up on it.

**Fix.** The transport marks such an error with `fetch.ErrWayFailed`, and `place` repeats the upload once for each further way.
Setting `Request.GetBody` was the other option, and was not built. It would not cover a stall, since the watchdog ends the whole request.

**Tests.** `TestAnUploadThatARelaySpoilsGoesThroughTheNext`, `TestAnUploadThatEveryRelaySpoilsIsGivenUp`.
