# Absence is not loss

**Problem.** A volunteer was off for six epochs, and came back with all its copies. `repair` had replaced and released them, so auditors had nothing to ask for, and it stayed failed for good.
The archive also took its disk for empty, and filled 4 MB to 7.0 MB.

**Options.**

| | |
|---|---|
| Release at once, and list the old copies again on its return | The archive must remember them, and read them all. The provider may have pruned them. Not built. |
| Release at once, and rely on trial copies | This was the old way. It needed a new import, and the provider lost nearly all its pay. |
| Replace the copies, and keep them listed | Chosen. Auditors go on asking, so the provider passes by itself, and its bytes still count against its capacity. It needs the [stored number of copies](one-planner.md). |

Copies are released after 21 days. That span is a judgement, and was not measured. The cost is that auditors ask a dead provider for that long, and that the archive pays for a returned copy beside its replacement.

**Result,** on the real programs, one run each. The volunteer passed 3 epochs after its return, with all 20 copies listed. Its folder reached 3.8 MB of 4.

**Related changes.**

- A provider that has been emptied gets trial copies of any items, and from `repair` too. `repair` offers them only in every twelfth epoch, because a provider that loses all it is given would otherwise be refilled without end.
- While every verdict is thin, a dead provider is only ever disputed. Adding a copy needs no proof, so `repair` adds one if no verdict within its patience has passed the provider, and its own read fails too. The read keeps slander from causing a mass copy.
- A 503 or 429 is no longer a strike. The upload goes to another provider if there is one, and waits only if there is none.

**Not done.** A returned copy is never trimmed, even when room is short. Patience does not yet depend on how many good copies are left.
