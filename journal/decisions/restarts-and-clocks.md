# What an auditor or the archive may believe of its own disk and clock

**The problem.** Five faults had one cause: a program trusted its own disk or clock where it could have asked.

| fault | how we knew |
|---|---|
| A restored auditor sealed without the batches that it had acknowledged since its backup. With `f` liars, a batch with a receipt was left out. | an expected failure in `replica` |
| The service confirmed a jump that it shared with the auditors, if its machine rebooted under the jump. | an expected failure in `service` |
| The service kept an old time after a right step, in two ways, and auditors refused its word. | two more |
| With a clock from before the founding, `repair` and `place` did nothing and exited with 0, and the service was silent. | real programs, 3 runs of 3 |

## A marked auditor

| option | result |
|---|---|
| Sit out the open epochs. | Rejected by argument, and not built. Epochs end in order and each needs a quorum, so if more than `f` sit out, none ever ends. |
| Treat a mark as a whole loss of state. | Not built. It would also change how the auditor votes, which the witnesses already make safe. |
| Acknowledge and seal as after a loss, and leave voting alone. | Chosen. |

The auditor seals once it holds every seat's own batches, or all that a quorum of others have sealed. It acknowledges nothing while the mark lasts, since a seal from before the restore would not cover that.
The wait follows from the mark in the stamp, so it needs no new record, and a person's word ends both.

**Cost.** Of four auditors, one moved and one down used to go on. They now wait for the fourth or for a person, since the fourth may hold the only copy of an acknowledged batch.
That was the only test of `replica` that changed. The simulation's 2,000 seeds passed unchanged.

## The service's clock

| option | result |
|---|---|
| A steady clock of its own, stored beside the machine's uptime. | The earlier design. Each of [its fixes](../bugs/archive/service-confirmed-its-own-jump.md) left another case, since no history of one machine's clock tells a right step from a wrong one. |
| The auditors' clocks. | They are what the word confirms. |
| The median `Date` of 100 random providers. | Chosen. Volunteers share no source of time with the auditors, and every stock web server sends the header. |

Half of the sample must answer, or a service that is nearly cut off would go by the few that it reaches. One reading of the system's clock serves both the check and the word.

**Cost.** 100 small requests, and up to 10 s, for each try at a word. During a jump the service used to give a word with the old time, and now gives none. With no providers, or most of them down, a person must run `archive submit`.

## Checks that a slow clock skipped

- Commands and the service now always ask for a verdict. They take copies as unaudited only if none comes, and none is due by their own clock, the auditors' or `last-verdict.json`.
- The service looks for waiting auditors, and counts `epochs_behind`, by the monotonic time since its last verdict too.
- A daemon does not go by the founding charter if its record has a verdict after the first, whatever its clock says.
- `Verdict.Overdue` goes by the servers' dates if a verdict came before its time. Using them always was rejected: a client hears only `f+1` servers, so one liar could make every verdict seem overdue.

**What remains.** A reset clock, no auditor in reach and no record of any verdict look exactly like a mesh that has yet to start.
A clock that is slow by about as long as the mesh has been stopped makes the last verdict look current. A command under a wrong clock takes bulletins for stale, and goes by the verdict alone.
