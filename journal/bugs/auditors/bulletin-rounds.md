# Clients stopped asking for bulletins by the clock, whoever had answered

A client asks six auditors for their bulletins in a round. The round ended after 750 ms, and no other began for a second. Three faults followed, each seen on a real mesh of four auditors.

| trigger | before | after |
|---|---|---|
| The whole roster was replaced. Each command began its round before it read the verdict, so it asked the founders. | 0 of 10 `get` commands had a bulletin | 10 of 10 |
| Servers took 1 s to answer a client that had been idle. | It returned the bulletin of its previous call, which lacked two suspensions. | It returns the newest. |
| One auditor hung. | Each `get` took 0.77 s, and 0.03 s with `840c2e0`. | 0.03 s in three of five, and 0.23 s in two |

The tests missed the first because they changed the roster with a `--server` that stayed, and the second because their servers answer at once.

## The fix

- A client reads the recorded roster before its first round. If the set of servers changes, it abandons the round and draws a new sample.
- The 750 ms run from the first answer. Until then a caller waits, for up to three quarters of its deadline, and then uses what it had.
- A round ends once all but `f` servers offer the same bulletin. One of those is honest and signed any newer one, so an honest proposer would have sent it that.
  That helps only rosters of up to eight, since a round asks six.

## Not built

- Ending a round at `f+1` answers would help no roster above 18, and would trust one honest auditor that may be cut off.
- A longer fixed wait would make every stalled auditor cost more, and still fail on a slower line.
