# A clock that was over 10 s slow froze adoption

**Found by** the author of [an earlier fix](slow-seal-freezes-adoption.md), a model.

**How it showed.** One of four auditors named no change, and another's clock was half an epoch slow. Every verdict came without its seal, and adopted nothing.

**Cause.** It waited for its own clock, though a quorum had sealed and the epoch was ending without it.

**Fix.** An auditor that can name a change seals as soon as a quorum's seals are usable. That ends no epoch early, since those seals suffice, and no receipt can be completed after them.

**Cost.** None. A [slow line](../../limits/late-seals.md) still counts as down.

**Test.** `TestAVerySlowClockFreezesNoAdoption`.
