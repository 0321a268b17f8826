# `job results` left out a cheat's last jobs

**Found by** an independent test of the clients, by a model. **Fixed.**

**How it showed.** On the verdict that barred a cheat, it omitted 29 of 39 wrong results, and exited with 0.

**Cause.** A record is due up to two epochs after its client's latest verdict, so no verdict had those yet.

**Fix.** The answer names the last verdict that may add jobs. For a barred provider the command exits with 3 until then.

**Test.** `TestJobResultsSayThatACheatsLastJobsAreYetToCome`.
