# A gateway took one stale auditor's word that its verdict was the latest

**Problem.** A gateway was cut off together with one auditor of four. The archive published a file, and `rclone sync` fetched it from a second gateway.
A sync from the first then deleted it and exited with 0. That gateway gave 404 for the file, and 200 at `/readyz`.

**Cause.** When a verdict was overdue, the gateway called `Client.Latest`, and was content if any server offered the same verdict.
`Latest` returns the best that it can reach, which proves nothing about the servers that it cannot.

**Options,** all reasoned:

| whose word is enough | result |
|---|---|
| a server that the operator named | A mirror that has stopped copying gives old names for ever. |
| `f + 1` auditors | It is right in a split, and serves names while the mesh lacks a quorum. But `f` liars and one stale auditor make it wrong. |
| **a quorum** | It shares an honest auditor with the signers of any later verdict. Paths get 503 while the mesh lacks a quorum. |

A wrong listing deletes files and a 503 does not, so `Client.Confirmed` needs a quorum. That costs one small request to each auditor a minute, and only while a verdict is overdue. After a failure the gateway may ask again in a second.

**Test.** `TestOnlyAQuorumConfirmsAnOverdueVerdict`.
