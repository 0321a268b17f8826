# Clocks that jumped a little ahead ended epochs that had not passed

**Found by** the work on [larger jumps](clocks-erase-history.md), which left it as a known issue.

**How it showed.** A quorum of clocks jumped two epochs ahead. Those epochs became final at once, without their audits. Once the clocks were put right, no verdict came for two epochs.

**Cause.** Any clock was believed by which the last verdict was recent. That bound rules out an unknown roster, and says nothing about the time.

**Fix.** An auditor audits and seals by a [steady clock](../../../docs/internals/exchange.md#clocks), which leaves out a jump ahead until somebody who did not jump confirms it.
It asks peers with the existing request for a voucher, so no message changed. Reports could not serve: they carry the system's clock, and the last clocks to jump would find a quorum there before them.

| other option, by reasoning only | why not |
|---|---|
| Seal nothing after a jump. | A true correction of ten minutes would stop the mesh. |
| Seal by the old time, and audit by the new. | The slots that were jumped over get no reads, and later ones get old reads. |
| Believe a jump once it has lasted, or follow it slowly. | A bad source lasts too. Epochs would still end early, only later. |
| Leave out jumps back as well. | Clocks that started ahead could never be put right. A jump back only delays a seal. |

**Cost.** If most clocks are rightly stepped ahead together, or most machines sleep together, verdicts are late by that much until the archive's word, which the service gives by itself if every auditor answers.
Each start costs a round or two of small messages. An auditor whose clock is not confirmed keeps asking.

**What is left** is [clocks that are ahead from the start](../../limits/clocks-ahead-from-the-start.md).

**Tests.** `TestClocksThatJumpALittleAheadEndEachEpochInItsTime` and `steady_test.go` in `internal/agree/replica`, and `TestAuditorsRunEachSlotInItsTimeThoughAllClocksJumpAhead`.
