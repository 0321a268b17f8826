# A job's record is kept until a verdict counts it

> A record is kept until a verdict counts it, and may count two epochs late.

## Problem

A backup let go of a record once another auditor's batch showed it. If that auditor then signed two versions of any slot, all its batches left the input set, and the
record with them. The job was unpaid, and nothing said so. On the bad day 20 of 300 auditors fork, which is one record in 15. The same happened to a batch that was seen and then missed the set, and to an auditor's own.

The cause is that *seen in a batch* was taken for *counted*. Only a verdict can say that, and by then the record's one epoch was over.

## Options

| | |
|---|---|
| backups carry a record again when they learn of a fork | A fork may first show in the seals, when no slot is left. It is the usual case. |
| every witness always carries it | 36 MB of a bad day instead of 12. Peers' bytes would go from 64 to 88 MB, against a target of 75. |
| the input set keeps a forker's records | It names up to 200 versions of each slot, and holds none of their bodies. |
| the client signs it again for a later epoch | The client has gone by then, and a liar could have both paid. |
| **it may count in the next two epochs, and verdicts list what they paid** | Chosen. |

The lists take 8 bytes a job for three epochs: 0.5 MB of a calm verdict's 12, and 1.5 MB on a bad day. They are [what we once avoided](job-records.md), at 32 bytes. A false match only costs a late record
its pay, at odds of one in 10^14. Records that are on time are never looked up, and a liar's copy of a paid one costs no signature check.

In the first late epoch an auditor waits for the verdict, and then carries what it lacks. In the second it carries whatever no verdict has counted, since the verdict may be late. In neither does it rely on another's batch.

With 2 of 7 real auditors forking in the last slots of two epochs, the verdicts had 395 of 416 accepted records before, and 477 of 477 now.

## Room

A backup that may come back needs its room until the verdict. Reserved in the due epoch, that would have lowered capacity. So it is reserved in the latest epoch that is not full, and
the verdict nearly always gives it back before first copies ask for it. A backup that found room only in its due epoch is carried at once. Our first version let that one rely on another's batch, and the test lost it.

We had put capacity at 3.1 times the archive's rate. That took a record for 192 bytes, and the book weighs it alone, at about 240: the true figure was 2.4, under the bad day's 3.
It is now about 4.8 by the same arithmetic. `TestABadDayHasRoomWithAThirdOfTheAuditorsDown` offers 4.5, and every record gets three witnesses.
Four real auditors, whose batches have a third more room than the full mesh's, took 8 times the rate for one epoch with none put off. At 10 times, half went to later epochs.

## Jobs that failed

Of 200,000 jobs on 1,000 machines, 656 failed, and the reasons were not kept. We guessed at the 429s. In a starved run of `small-bad-day.yaml` every failure that was logged had another cause: the
item's only holder that takes jobs reset the connection or did not accept it, and the client gave up after one try. It now comes back to such holders three times.
