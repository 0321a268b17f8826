# What an auditor believes at start-up, and about its clock

## Problem

An auditor that restarts from an old disk may sign a second version of a slot, a vote or a seal. One with a wrong clock may seal
early or audit the wrong slot. Neither can tell from the inside, and up to `f` of the peers that it asks may lie.

## Claims of a later verdict are not proved

An answer could carry a certificate for its last verdict. But an auditor that slept through a roster change cannot check it,
and would need the client's whole path inside the state machine. Instead a peer that claims a later verdict is just not
counted, until the host has fetched that verdict and checked it like any client. A liar thereby only removes itself from the quorum.

## Only signatures show lost state

Inventories also show which of its own batches an auditor lacks, but a liar could then put any auditor into the slow path, where
it needs a quorum of others. So only the auditor's own signature counts: on a batch, a seal or a vote.

The finding is written to the log. Without that, the auditor refills its log from peers, restarts, and finds no evidence
the second time (`TestLostStateNeedsAQuorumOfOthers`).

Peers do not show its root signature or its acknowledgements. The root follows from the decision. A lost acknowledgement alone is not
noticed, which is one reason why such an auditor counts towards `f`.

## Own batches wait

A batch made during recovery, or for an epoch whose terms are not known, is saved and shown to nobody. If peers then
show that the slot was signed before, it is dropped and no fork exists. One whose slot has not begun when its epoch opens was run
by a wrong clock, and is dropped too.

## Clock offset

The first version took the offset to be our clock less the time in a peer's report. With 300 processes on one overloaded machine,
reports were queued for seconds. An auditor with a right clock reported being 19 s ahead, and stopped auditing.

| option | why not |
|---|---|
| keep each peer's least delayed sample | fails if all samples since connecting were delayed, and hides a peer's jump backwards |
| compare with the offset that peers see | fails if only this auditor is overloaded |
| **report only what is proved** | |

A report proves that the peer's clock is at least so far on. Only a round trip proves that it is at most so far. So a report
carries a probe on connecting, and whenever the auditor seems to be ahead. Both bounds are kept against the monotonic clock, so a
jump of our own shows at once. With 19 s of queueing a right clock now reports an offset of zero, and one that is a minute off is still caught
(`TestSlowMessagesAreNotTakenForAWrongClock`).

Sealing uses only the lower bound, extended by the time since the report. That needs no message at cutoff, and a delay can only make a seal later.

## Which clock gives way

An auditor used to stop auditing when its clock was a slot from its peers' median. On separate machines six of ten clocks jumped
a month ahead together. The six vouched for each other and ran the wrong slots, the four right ones stopped, and one epoch had
no batches at all.

Stopping only when a quorum differs would keep the four going, but one dead peer of three would then leave a wrong clock
unchecked. An auditor knows more than the offsets, though: its monotonic clock shows whether it was the one that jumped. So a
clock that has jumped since a quorum last agreed with it gives way to more than `f` peers, and a steady one only to a quorum.
Just after a start there is no such history, and most peers decide. In `history/scenarios/most-clocks.yaml` that epoch now has
the four's 40 batches. A clock that drifts by a whole slot while too few peers are up to outvote it only gets the warning.
