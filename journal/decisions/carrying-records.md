# An auditor accepts a job record only with room to carry it

## Problem

Auditors took up to 8,192 records, and put what fitted into each batch, oldest first. At ten times the archive's rate 577 of 2,800
accepted records were in no verdict, and nothing was logged. Backups that came due late took the room of first copies. A restart lost
everything that waited.

## Options

| | result |
|---|---|
| give every batch 16 KiB more, kept for records | Built first. Liars can fill that too: their cost rose from 33 to 50 MB an epoch, and the test of that bound failed. |
| promise only the room that the worst results leave | None at full scale, where results may take three bits a run. |
| **promise two thirds of the room for results** | Chosen. A run is reported only until it ends, so its outcomes carry under 5 bits an epoch, of the 30 allowed. One slot may be crowded, and one slot is kept spare. |

Backups reserve room like first copies, until another batch shows the record. Counting them at a fraction would have raised capacity,
on the bet that few first carriers fail at once; we kept the promise unconditional.

When an epoch is full the client could sign the same record for a later one. But a lying auditor can refuse a record and carry it anyway,
and the job would be paid twice. So a client that is refused runs the job again, as a new one. To make that rare it moves on as soon as
backups are refused, which happens first.

## Result

Four auditors with the full mesh's batch limit, in 25 s epochs, with backups refused at 75% full:

| offered, times the archive's rate | accepted | in the verdict that was due | before |
|---|---|---|---|
| 1 | 280 | all | all |
| 5, then 8, 10, 10 and 24 | about 737 an epoch with three witnesses; about 1,400 with fewer, four epochs ahead | all | 577 of 2,800 lost at 10 |

So a sustained overload is now refused where it used to be dropped, and capacity with full redundancy is lower than what got through
before: 2.6 times the archive's rate. We had expected five. Records that are handed over ahead of their epoch hold three places each, since
no batch can release the backups yet. Refusing backups at 90% instead, as now, makes that 3.1 by arithmetic.

A first carrier that showed its batch and then signed a second version took its records out of the input set. [late-records.md](late-records.md) mends that, and corrects the capacity above.
