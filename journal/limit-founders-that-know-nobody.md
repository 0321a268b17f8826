# An empty founder cannot find a mesh that has left every founding address

Its only inputs are its key and the genesis. Every address in that is silent, or has another empty founder. Those inputs are the same wherever the mesh has moved, so no program can work out whom to ask.

Somebody must call it. The archive sends the catalog to every auditor that has a seat, and `--bootstrap` does the same by hand. What is left is a founder that has retired.
For that, the mesh would have to call every founding address for good, whoever has it by then, and upload the catalog to whatever claims to lack it. That is possible, and was not built: such a founder signs nothing, and no verdict waits for it.

**Test.** `TestKnownBugEmptyFoundersThatKnowOfNobodyElseStayBehind`.
