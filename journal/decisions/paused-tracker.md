# No affordable sample protects a paused daemon

*Superseded: a daemon now [asks every auditor](../bugs/clients/paused-daemon-follows-retired-keys.md).*

**Problem.** A daemon whose clock and timers stood still across a change of the roster [can take a retired quorum's forged verdict](../bugs/clients/poll-takes-first-head.md).
It cannot tell that look from an ordinary one, so any defence must run for every verdict on every daemon.

**Attempt.** We built two larger samples and simulated them in virtual time (`experiments/pausedtracker`). The error counts are for 31 retired auditors, of which the honest ones still serve the true history.
The requests are from one run each with 300 auditors. The budget is 27 an epoch, which is one a second at each auditor from 40,000 daemons.

| auditors asked | misled by 21 forgers | by 28 | by all 31 | requests an epoch | with a slow clock, and a third holding back |
|---|---|---|---|---|---|
| 8, as today | 30 of 1,000 | 77 of 200 | 20 of 20 | 16.5 | 18.3 |
| 18 | 0 of 1,000 | 15 of 200 | 20 of 20 | 26.5 | 31.5 |
| all | 0 of 1,000 | 0 of 200 | 20 of 20 | 308.6 | 395.8 |

**Decision.** Neither is adopted, and the known issue stays. Eighteen is over the budget and still a gamble.
Asking all passes the known bug's scenario, at 19 times the load. But it helps only while an honest auditor keeps serving at an address of the retired roster.
Where none does, the daemon gets the same bytes as if nothing had changed, and no sample helps.

These were considered and not built:

| option | why not |
|---|---|
| Detect the pause from the `Date` header | The same eight forgers write it. |
| Ask all only when a verdict announces a new charter | The forgers need not announce one. |
| Always ask the servers that the user named | It does nothing for a daemon that names none, or names a retired auditor. |
