# An empty founder cannot find a mesh that has left every founding address

Its only inputs are its key and the genesis. Every address in that is silent, or has another empty founder. Those inputs are the same wherever the mesh has moved, so no program can work out whom to ask.

Somebody must call it. The archive sends the catalog to every auditor that has a seat, and `--bootstrap` does the same by hand. What is left is a founder that has retired.
For that, the mesh would have to call every founding address for good, whoever has it by then, and upload the catalog to whatever claims to lack it. That is possible, but such a founder signs nothing, and no verdict waits for it.

**Test.** `TestKnownBugEmptyFoundersThatKnowOfNobodyElseStayBehind`.

**An attempt.** We later built it: every two seconds, each auditor asked the founding addresses that have no seat for their status, and uploaded the changes that one with no verdict lacked.
In the test's mesh the founder that we watched caught up within ten epochs, and sealed nothing. But a stranger's server at the fourth address, which only answered `{}`, was sent the whole catalog 32 times in that time.
Longer pauses would lower that, and not end it: 300 auditors would call addresses that others now own, for the life of the mesh. We dropped it, since it only serves auditors that have retired.
