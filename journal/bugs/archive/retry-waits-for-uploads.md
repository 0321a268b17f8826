# In `repair` and `place`, the retry of a starved transfer waited for whole uploads

**Found** in the project's own list of limits, and reproduced by a model.

**How it showed.** A holder hung during one long upload to a slow provider. No further item was copied, to anyone, until that upload had ended.

**Cause.** [The retry needs the line to itself](../names/restore-slow-line.md), and nothing starts while it waits. Reads make room, but an upload cannot be resumed.

**Fix.** After 10 s the retry runs beside what is left. A success counts. A second failure counts only if [a witness](../providers/probe-on-thin-line.md) answered
within a second all the while, since uploads that can starve a read keep a longer queue than that. Otherwise it waits for the empty line, as before.

**Cost.** The witness gets two `HEAD` requests a second during such a retry. If it is far away or the uploads do fill the line, the wait remains.
The retry of an *upload* still holds the line until it is over.

**Considered and dropped.** Pausing uploads: the system's buffers go on draining, and a daemon hangs up after 30 s.

**Tests.** `TestARetryDoesNotWaitForWholeUploads`, `TestAPeerIsNotBlamedBesideAnUploadThatFillsTheLine`.
