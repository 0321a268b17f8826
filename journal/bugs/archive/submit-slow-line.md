# `submit` could not deliver a change over a slow uplink, however often it was run

**Found** by an independent test of the archive's commands, by a model. At 1 Mbit/s, a change of 950 kB reached none of 13 auditors in four tries.

**Cause.** The uploads shared the line, and each auditor cut off one that sent under 256 KiB in 10 s. The sender also limited an upload's total time, as if every line carried 256 KiB a second.

**Fix.** If no quorum has the change, auditors whose uploads may have starved get it one at a time, until a quorum has. Each is first asked whether it has fetched it meanwhile.
Auditors now ask for 32 KiB in 10 s, so that a lone upload passes on any line that reads pass on. The sender gives up after its former limit without progress, or below that pace.

**Cost.** A sender that wants to occupy an auditor's four places for uploads needs 13 kB a second, where it needed 105.

**Tests.** `TestAChangeWhoseUploadsStarveEachOtherIsDelivered`, `TestAnUploadOverASlowLineIsTakenAndADripIsNot`.

**Considered and dropped.** The line that other transfers share: a lying auditor could claim to be starved, and then hold it alone for minutes.
