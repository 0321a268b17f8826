# A proxy's 503 counted as an auditor's answer

**Found by** an independent test of the archive's commands, by a model.

**How it showed.** A roster of which four of seven ran was signed. With no auditor running, `recover` called an old folder confirmed.

**Cause.** 503 and 404 both meant "I lack that change", whoever said it.

**Fix.** 503 is no answer. A server counts only if it shows one of the archive's changes, or the mesh's genesis.

**Cost.** One more request to an auditor that has no change yet, and to each during `recover`.

**Tests.** `TestAServerThatIsNoAuditorDoesNotCountAsOne`.
