# A liar could leave out the records that would be drawn

**Problem.** A verdict drew held jobs with seeds of its own epoch. Honest auditors reveal those seeds in their last batches, before a liar has to sign its own.
A liar that alone had a cheat's wrong records computed the draw, and left out each record that was hit.

**Fix.** A verdict lists the epoch's records of providers whose pay it holds, and the next verdict draws from that list with its own seeds.
The records are then pinned an epoch before an honest seed is known.

`TestALiarThatAloneHasRecordsCannotLeaveOutThoseThatAreDrawn` runs the attack against the real rules, with 10 wrong results among 20.

| | runs of 40 in which a wrong result is held |
|---|---|
| before | 0 |
| after | 29 |
| two fair draws, by calculation | 30 |

**Cost.** Pay already waited one verdict after its last hold, and the last draw happens in that verdict. So pay is later only when a draw hits: that hold begins one epoch later.
The table grows by about 200 bytes for each such record, for one epoch. By calculation that is 4 MB if all of 21,000 jobs are held, and nothing while none is.
The rows are in `job holds`, which only the next verdict reads, so the TypeScript verifier and the history checker need no change.

| option not taken, by argument | why |
|---|---|
| List only the jobs' IDs | A hold needs the record. The next verdict would depend on the last input set as well as on the last table. |
| Draw only from records that two auditors carry | Backups carry a record only if the first auditor has not, and two liars would do. |
| A threshold signature on the input set | Every change of the roster would need a joint key generation. |

**What is left.** Liars still know their own seeds beforehand, as [the earlier entry](liar-steers-job-draw.md) says.
When a verdict is a whole epoch late, the next epoch's seeds are out before its input set is agreed. Liars can then leave out a drawn record if all its three auditors lie.
`TestLiarsThatKnowTheSeedsOfALateVerdictDoNotMakeWrongResultsPay` simulates that. With 1, 5 and 9 results of 10 wrong, 8.6, 3.1 and 0.1 jobs are paid, so cheating still loses.
A client that hands its records only to liars is not covered. It could as well order jobs that take no work.
