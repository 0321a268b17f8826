# A member started without its disk

**Found** by an independent test of daemons, by a model. `join`, run again while the store's disk was not mounted, made a second key and provider on the bare mount point. All 8 copies that it confirmed were gone once the disk was mounted.
`serve --key`, started just before the disk was mounted, ran on as no member. It had no relays, and failed until somebody restarted it.

**Cause.** A note outside the store says that the store has had a key. `join` made a new key before anything looked at the note, and `serve` heeded it only without `--key`.

**Fix.** Both commands exit if the note is there and the member's folder is not, before they write anything. A service manager then tries again.

**Cost.** A member whose disk is gone for good must delete the note, also when it gives `--key`. The message names the file. A container that keeps no state folder between runs has no note, and is not protected.

**Test.** `TestAMemberWithoutItsDiskNeitherServesNorJoins`, which fails on df57152e.
