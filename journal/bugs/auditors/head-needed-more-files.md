# A certified head counted as proof only under the founding charter

[bug-verified-head-forgotten](verified-head-forgotten.md) supersedes both fixes here.

**Found by** an independent test on real processes, by a model, of [the last fix for restored auditors](../clients/search-and-word-ended-early.md).

Four auditors were restored from verdict 1, each with `--bootstrap` at a mirror that sent them the certified head of verdict 3. They signed epochs 2 and 3 again, with other roots.
That took an earlier change of a parameter, and a mirror that needed 5.5 s for each answer, or that answered 503 for its other files. With no change of the charter, the slow mirror stopped them.

## Cause

The search checks a head as a client does. It fetches the charter that signed it, and the last verdict before that charter took force. It starts with only the founding charter.
If those files failed or took over 10 s, the search dropped the head and reported nothing later. The tests of a mirror that serves only a head never changed the charter.

## Fix

A search that finds nothing now returns the heads that it could not follow. The auditor checks their certificates against the two rosters that its last verdict names, as it does with a peer's certificate.
While that verdict is recent, no other roster can have signed. Once it is older, the auditor waits for peers or the archive anyway.

| option | why not |
|---|---|
| Give the search the auditor's own charters | A head under an announced charter would still need the verdict before it. |
| Count any unchecked head as a reason to wait | One liar could keep a restarted mesh from going on. |

Neither was built.

## What remains

A mirror that is so far ahead that another roster signed its head still has to serve the handovers.

## A second find: the head was dropped beside an older one

This supersedes the way in which the fix above passes heads on.

A second test, on real processes, gave the restored auditors two mirrors. One had stopped at verdict 2. The other sent each auditor the head of verdict 3, and then answered 503.
The auditors fetched verdict 2, searched again, and signed epoch 3 with another root. Without the mirror at verdict 2 they waited.

The heads travelled in the error of a search, so a search that succeeded dropped them. So did one that was cancelled because a verdict had just been fetched.
The pool now keeps each server's latest head, however the search ends. The auditor checks them all before it reports that there is nothing later.

Checking a head as soon as it arrives was considered, and not kept. A retired quorum's forged head would then be stored as proof, although another server was showing the handover that disproves it.
The cost is that a second restart forgets a head that still waits for the verdict before it.

The test is `TestRestoredAuditorsRememberAHeadWhileTheyFetchAnOlderVerdict`.
