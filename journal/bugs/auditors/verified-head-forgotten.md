# A restored auditor forgot a head that it had verified

This supersedes the fixes in [bug-head-needed-more-files](head-needed-more-files.md).

**Problem.** Three finds had one cause. A restored auditor saw a certified head, dropped it, and signed that epoch again with another root.
After the third fix, a restart during the fetch of an older verdict still did that. Reading the code showed four more ways:

- A head that catching up had verified was dropped if its table did not come.
- A head that was verified through handovers was dropped at a restart, since the last verdict did not name its signers.
- Only the latest certificate was kept. A retired quorum's forged one could hide a true one, and both were lost when the forgery was disproved.
- Heads were ignored once any recent verdict had been fetched, though that might come from a stale mirror.

**Cause.** A head reached the machine only as the result of a search. Each way in which a search could end needed its own code to keep it.

**Fix.** The pool tells the auditor of each head as it arrives, and of each path of handovers that it has verified. The session passes them on before its next event.
The machine logs every verified certificate, and keeps it until it has that epoch's verdict. One function derives the mark from them: the latest whose signers the last verdict names.
It runs on each new certificate, on each new verdict and at each start. Signing tests only that mark.

The first handover of a path is always signed by a roster that the last verdict names. So a path holds the mark up, one link at a time, without a stored roster.

| option | why not |
|---|---|
| One stored number that only rises | A retired quorum could sign epoch 1,000,000, and stop a restored auditor for good. |
| Check heads only when a search ends, as before | The fear was that a forged head would be stored. That does no harm, since it stops counting once the handover is fetched. |

**A later find.** An auditor with only the certificate still answered a search with its older head, so a restored quorum that reached only its HTTP port signed again.
That answer now carries the certificate in a header. It cannot serve the later head itself, since a peer's report gives only the certificate. The test is `TestARestoredQuorumLearnsOfAPeersCertificateOverHTTP`.

[Two more finds](../auditing/certificates-lost-across-a-handover.md) needed a change of roster.

**Left.** A head whose signers cannot be checked yet is kept only in memory, and examined again after each fetched verdict.
Once an auditor has seen a new verdict become final, it checks a peer's certificate only against its own root, and otherwise asks that peer's server.

**Tests.** `TestAVerifiedHeadIsNeverForgotten` runs random sequences of heads, forgeries, fetches and restarts. `TestRestoredAuditorsRememberAHeadWhileTheyFetchAnOlderVerdict` now also restarts.
