# `--local` ran on ciphertext

**Found** by an independent test of jobs, by a model. With an encrypted item's ID it counted the lines of the ciphertext, and exited with 0.

**Cause.** Only the path to the mesh had the check.

**Fix.** The local runner checks each item that it fetches.

**Test.** `TestAJobOnThisMachineGetsNoCiphertext`.
