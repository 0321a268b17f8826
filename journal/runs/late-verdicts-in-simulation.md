# Two untraced late verdicts, tried in simulation

Both were run in virtual time, in the tests' world of `internal/agree/replica`.

**One verdict took 3.7 s with a quorum up,** in [the last records](last-records.md). Four auditors with epochs of 20 s, of which one goes silent just before cutoff and stays connected:

| a pending change is held by | verdict, all running | with the silent one |
|---|---|---|
| nobody, or all | 0.53 s | 0.53 s |
| all but one that runs | 0.53 s | 5.62 s |

The 5 s are the [wait for a seal that could adopt the change](../bugs/auditors/slow-seal-freezes-adoption.md), a quarter of the epoch. That run also had [auditors that lacked changes](../bugs/auditors/missed-changes-fetched-slowly.md), so this fits. Its logs were not read again.
`status` reports an auditor whose clock is off as unwell, by design, which fits the exit with 3.

**With 300 starved auditors, one has no verdict after a minute.** This still happens:

    go test ./internal/agree/replica -run xxx -v -timeout 30m -bench 'Close$/^bad-day$' -benchtime 1x -auditors 300 -starved -lottery a

In the one run that ended, auditor 109 had verdict 0 and the certificate of epoch 3. So the mesh had gone on, and this auditor knew it but had not fetched a verdict.
With 150 auditors the slowest had the verdict after 7.2 s, and spent 3.8 s of that scoring.

**The cause was not traced at first.** A guess from the code: the world gives an auditor one core, up to eight times slower, and queues its fetch behind all its messages. It also never calls `Lagging`, as a real host does.
A run takes over ten minutes and charges real processor time, and this one shared a very busy machine. It has no test.

**A later run confirmed that guess.** It printed each late auditor's queue, and failed in the same way. Of 201 honest auditors, 174 had the verdict after 7 s, and 8 still lacked it after a minute.
At 30 s, auditor 109 had used 13.6 s of processor time, on a core that is eight times slower, and had 64 s of work queued. Two more that were printed had 51 and 55 s.
The world hands a machine each message at once and charges for it afterwards, but runs a fetch only behind that queue. So the auditor held certificates that a real host would not yet have read.
It was catching up, and its queue shrank by 0.8 to 0.9 s a second. That is overload, and nothing showed a stuck protocol. Whether `Lagging` would shorten it was not tried.
