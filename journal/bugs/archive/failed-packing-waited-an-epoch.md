# Packing and repacking that failed waited for the next verdict

**Found** once in an independent test, by a model, and confirmed by reading. Copies are tried again after five minutes, and by now rebuilds are too.

**Cause.** The service did each of those two chores once after each verdict, whatever the outcome. That included losing a race to another folder, so a takedown's repacking could wait an hour.

**Fix.** A chore that fails is tried again after five minutes, and one that was overtaken at the next look.

**Cost.** While repacking keeps failing, its survey runs every five minutes. At full size that takes 54 s each time.

**Test.** `TestAChoreThatFailsIsTriedAgainBeforeTheNextVerdict`, which fails without the fix.
