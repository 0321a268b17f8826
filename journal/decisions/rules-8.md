# Rules 8 bound statements, and keep them through outages

> Auditors carry a bounded number of copies, a verdict lists a bounded number, and a skip does not run out while no statement can get through.

## Problem

[Statements](unserved-copies.md) could [fill auditors' memory](../bugs/scoring/statements-fill-memory.md), and [ran out in an outage](../bugs/scoring/skips-ran-out-in-outages.md).
One invariant had to survive every fix: a copy that auditors skip is not paid for.

## The bound

| option | for | against |
|---|---|---|
| Keep bitmaps in the verdict. | 700 bytes for 4,096 copies | Places shift with each change. Every client and verifier would have to resolve them, and old ones would take those copies for passing. |
| Deduct the stated bytes, and list no copy. | exact pay | A lookup for each copy at the close, and the archive never learns which to repair. |
| Bound only what the scorer lists. | one place | Auditors cannot know the cut before the epoch ends, so they skip copies that are then paid for. |
| Bound only what each auditor carries. | needs no new rules, and bounds the agenda too | Liars can complete another set for each honest auditor, and absences add up over 20 epochs. |

Both bounds are used. An auditor carries 40,000 copies, in the order that already decided who gets the room in a batch. On an ordinary day that is the only one that binds, and a daemon that does not fit is judged as one that said nothing.
The verdict keeps 60,000 absences. A provider that is left out there gets no pay for storage, which keeps the invariant without knowing its copies, and a large loss, which every released client already understands.
Auditors do not skip its copies, or it would pass for good with copies that nobody repairs.

40,000 copies took about 65 MB at each auditor, in one run of real processes.

Junk parts needed no rule. A part that counts has more than `f` carriers, so one of them is not among the `f` authors that carry most.

## Outages

| option | against |
|---|---|
| A skip lasts until a statement ends it. | A released daemon that has all its copies again says nothing, so it would stay unpaid for good. |
| Late auditors skip by their latest verdict, and the verdict ignores that. | It pays for copies that nobody asked for. |
| Late auditors skip what they carry themselves, with no receipt. | After a power cut they have carried nothing yet. A provider could also tell just `f` of them. |
| Count absent auditors as late. | `f` silent liars and one that is down would keep sound copies unpaid. |

So a late auditor names its latest verdict in its batches, and the scorer renews the skips of the verdict that more than `f` went by. Epochs with no batches, or with no way to providers, are told by their unseen slots.

A skip had to last a third epoch. At the start of each epoch every auditor's latest verdict is two epochs old, so it cannot tell a late one yet. Had it said "late" then, no skip would ever end.

If at most `f` auditors are late, they skip copies that the verdict may pay for. The others ask for those, as they would if these were down.
