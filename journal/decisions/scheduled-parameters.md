# Scheduling parameters without holding up repairs

> A later change may name an earlier epoch, so a schedule holds up no repair.

## Problem

Each change names the first epoch that may run under it, and at first that epoch could never fall along the chain. So new
scoring rules announced a week ahead held back every repair, and every replacement of a stolen key, for that week. We had
capped the lead at 168 epochs, which only limited the harm. Nor could a schedule be called off.

## Options

These were weighed by reasoning; nothing here is a matter of speed.

| option | against it |
|---|---|
| The archive keeps the schedule to itself, and signs when the time comes | It runs no server, and its key may be offline. Auditors would get no warning to upgrade. |
| A charter has present and future parameters | A new signed format, and every reader of a parameter must know the epoch. Seals would have to say which rules they support. |
| A second chain, for parameters | Seals, input sets and terms would each name two heads. |
| **A later change may name an earlier epoch** (chosen) | Two changes where there was one, while something is scheduled. |

The urgent change restores the present parameters, and another after it schedules the new ones again. No format changed.

## What had to change with it

All changes below a due one used to be due. Now they may not be, so the verdict itself ignores a change that is not due.
We added that for fear that a liar's seal could pick change 5 when honest ones were split between 4 and 6. It cannot: more
than `f` seals must name the very change adopted. The check stays as a second guard, and reads only the signed change and
the epoch, so it cannot split a verdict.

The catalog no longer stops a later change from carrying scheduled parameters forward; the archive must.
`TestNoChangeBringsScheduledParametersForward` checks every change of a random history for that.

An older build used to stop for good at unknown rules. It now stops only once they are due, and warns until then.

A change signed in the last two epochs before the schedule keeps the scheduled epoch. With 0 there, a seal of the epoch
before could have brought the parameters in one epoch early.

A crash or a full disk between the two signatures used to lose the schedule. The chain cannot tell that from a schedule that was
called off, so the archive now notes it in `owed.json` before the first signature. The next command that signs anything finishes
the job. Until then `archive show` prints nothing as scheduled.
