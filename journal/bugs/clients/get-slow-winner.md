# `get` stayed with a slow holder while a fast one was idle

**Found** by an independent test of the clients, by a model. A fast holder that took 0.8 s to begin lost a race to one at 16 KiB/s, and 1 MiB took 61 s.
One answer of 503 from the fast holder had the same effect.

**Cause.** A holder raced once for each piece, and never after an error.

**Fix.** It races again after a rest, which doubles from 1 s to a minute until it finishes a piece. Finishing one also restores its tier.
It is never asked again for the byte that it failed, and a later timeout does not hide its damage from the report.

**Cost.** Equally slow holders repeat some bytes: the test allows a quarter more.

**Tests.** `TestAFastHolderThatLostARaceOrFailedIsAskedAgain`, `TestRacingAgainWastesLittle`.
