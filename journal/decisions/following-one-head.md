# A daemon follows one signed head

**Problem.** Each daemon called `Latest` once a slot, which hears over a third of the auditors. By calculation, 40,000 daemons put 37 requests a second on each of 300 auditors.
In simulation it was 75, since the search has widened to 200 requests before 100 answers are in.

**Design.** `Latest` hears so many to learn that nothing is newer. But no verdict exists before its cutoff, so a certified head of the epoch that is due shows that by itself. `Client.Poll` therefore asks:

| when | whom |
|---|---|
| at the start, or over two epochs behind, when retired auditors could sign | `Latest`, as before |
| it has the verdict that is due | one random server, in case the clock is slow |
| it lacks that verdict | up to eight random servers, and then `Latest`, in the same call |

The time since earlier verdicts were seen also makes one due, whatever the clock says.

**Simulated** in virtual time: 300 auditors, answers in 450 ms, 24 epochs, means of 20 runs (`go test -v -run Tracker ./internal/access/remote`). `Latest` was run once.

| | requests an epoch, `Latest` | `Poll` | longest delay |
|---|---|---|---|
| a calm mesh | 2,020 | 12.5 | a slot, as before |
| a third hold verdicts back | 2,253 | 14.3 | a slot |
| a third hang | 2,021 | 14.5 | a slot |
| a third forge verdicts | | 28.7 | a slot |
| the clock is a day slow, and a third hold back | 2,207 | 14.2 | 26 minutes in the worst run |
| the clock is ten minutes fast | 2,023 | 422 | a slot |

A daemon also asks for one to three proofs for each verdict. With those, a calm mesh has 0.5 to 0.7 requests a second on each auditor, by calculation.

**What is weaker.** Only a daemon whose clock is slow. Each slot then has a chance of a third that a liar is asked, and the delay is at most an epoch and a slot.
It goes by its own clock in applying a charter too, and that clock calls for `Latest` an epoch before the charter applies. If its clock stood still for epochs while the roster changed, it can take a head from retired auditors without hearing others first.
[bug-poll-takes-first-head.md](../bugs/clients/poll-takes-first-head.md) supersedes this, and has newer figures.

| option not taken | why |
|---|---|
| Hold a request open, as `Next` does | Servers end it within 35 s, so it is over 100 requests an epoch. |
| Ask nothing until the next cutoff | A slow clock would delay every verdict by up to an epoch. |
| Ask less often while a verdict is late | Nobody can tell a late verdict from one that is held back. So a late mesh still gets the old load. |

**A wrong first version** let the search stop at the first answer if the clock said that nothing was due. With a slow clock, one liar then caused a whole search: 92 requests an epoch.
