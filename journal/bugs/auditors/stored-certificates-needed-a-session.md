# An auditor that started on a full disk hid its stored certificates

**Found by** a model that tested [the previous fix](sender-chose-the-certificate.md) on real processes.

**How it showed.** Four auditors were restored to verdict 1. One had stored heads 2 and 3, and restarted on a full disk.
It answered `v1/latest` with verdict 1 and no later certificate. The other three certified second roots for both epochs.

**Cause.** Only a running session filled the header. The HTTP server starts before the first session, and no session starts until the disk takes a write.

**Fix.** The auditor reads the certificates from its log before it listens, with no write (`store.Peek`). That reads the log once more at a start, which was not timed.

| on real processes | before | after |
|---|---|---|
| runs with a second root, disk full | 2 of 2 | 0 of 2 |
| the same with room on the disk | 0 of 1 | 0 of 1 |
| first answers after a start that lacked the certificates | 10 of 10 | 0 of 10 |

Answering 503 until a session runs would not help: a search counts a failed server as asked.

**Test.** `TestAnAuditorThatStartsOnAFullDiskPassesOnItsStoredCertificates`.

## Two faults found by reading

Each was shown only in a unit test.

- Heads from servers were checked again after a fetched verdict, but not after a computed one. Now they are, while the search for later verdicts runs.
  Doing so for ever would let liars add signature checks to every close.
- Requests to compute wait in the outbox for the disk. After requests for input sets A, B and A, the first result could answer the third, and B's table then replaced A's in the host.
  `publish.Dir` would refuse that table under A's certificate, and the session would restart. The host now takes only the result of the last request.

## Left

- A head that an auditor cannot verify is not passed on: `TestKnownBugAHeadThatCannotBeVerifiedIsNotPassedOn`. Any liar could fill the eight places with such heads.
- From reading only: a verdict that is computed again under a certificate starts no new search among the auditors that it newly names. A fetched one does.
