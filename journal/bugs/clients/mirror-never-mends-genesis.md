# `mirror --follow` never mended its genesis or explorer

**Found by** an independent test of the clients, by a model.

**How it showed.** Both stayed damaged for 55 verdicts.

**Cause.** They were written only at the start.

**Fix.** They take a turn in each round of the scrub.

**Cost.** One more check a round.

**Tests.** `TestAFollowingMirrorMendsItsGenesis`.
