# When a deposit is final

**Problem.** `place` exited with 0 once a quorum held its change, and the depositor could then empty the staging folder, or lose the machine. But `f`+1 seals adopt a change, so one honest auditor with a rival and `f` liars can displace it. Only the depositor's folder could sign it again.
An independent test by a model showed the loss with no liar, through an auditor that [moved to a rival without counting again](../bugs/archive/confirmed-deposit-lost-to-a-rival.md). Mending that leaves the liars' way open.

**Options.** These were reasoned about. Only the last was built.

| option | for | against |
|---|---|---|
| A certificate of acknowledgements, after which nobody moves | no wait | A split of two and two would last for ever, or needs a second agreement in the seals. |
| Another folder lists the deposit again, from the auditors' `rivals/` | no wait | It needs a running service that signs what another key wrote, which is how a thief's copies came back. The draft that says how to redo an edit is in no change. Somebody must still notice. |
| Always wait for the verdict | simple | Half an hour on average for every `place`, and an epoch for each in every test. |
| Wait for the verdict unless every auditor confirms | no wait in a healthy small mesh | One more endpoint. A large roster always has somebody down. |

**Choice.** The last. If all auditors hold a change, every honest one does. None then seals a rival, so the liars' `f` seals adopt and favour nothing. None moves later either: it moves only if a quorum answers and at most `f` hold its chain, and more than `f` of any quorum are honest.

One that has begun to count before the others took the change could still move, and one that has moved since its last seal may have sealed a rival. So `place` asks in a second round, at `v1/kept/SEQ`. An auditor says no there from its deciding count until the next verdict. Voting and locking are unchanged.

**Cost.**

- Each `place` makes one more search for the latest verdict, and one more request to each auditor.
- With one auditor down, in a split, or on an earlier release, it waits for the next verdict: up to an hour with hourly epochs. On a roster of 300 that will be the usual case. It holds no lock meanwhile. `--no-wait` gives the earlier behaviour, with a warning.
- It also waits if the chain [ends with another working key's edits of items](../bugs/archive/revocation-voided-anothers-deposit.md).
- If verdicts have stopped, it now exits with 1 after two epochs, where a quorum's word used to do.

**Left.** Other commands still end at a quorum. Their folder keeps [failing `submit`](journal-of-signed-changes.md) if such a change is lost, and no bytes depend on it.
A deposit that is signed with a key which is revoked before the next verdict is set aside, unless another key has built on it. An auditor that loses its disk within that epoch counts as a liar.
