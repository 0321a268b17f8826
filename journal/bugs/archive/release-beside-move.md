# Beside a move, release called a spare copy the only one

**Problem.** In a run of random overlapping commands, `release` refused an item that had three good copies: "it has the only finished copy that may be good". The message suggests `--force`.

**Cause.** `release` reads one other copy whole, and then takes the folder. A `move` had released just that copy meanwhile, and no other had been read.

**Fix.** If only a proof is missing at signing, `release` gives the folder back and reads another copy, up to ten times. It keeps its earlier proofs.
