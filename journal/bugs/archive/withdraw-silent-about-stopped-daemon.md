# `withdraw` said nothing of a daemon that was down

**Found** by an independent test of the fixes to takedowns and private folders, by a model. A daemon without a genesis was being restarted during a takedown. `withdraw` exited with 0, and the daemon went on serving the file.

**Cause.** A daemon that did not answer counted as one that follows verdicts.

**Fix.** A silent daemon counts as serving, and `withdraw` exits with 3, unless it is known to follow verdicts. One that joined by invitation does. So does one that has shown it since the latest takedown, which the archive's folder notes.

A first fix only named the daemon. With 80 holders for a stripe, some are nearly always down, so a rule that needs all answers in one run might never give 0. With the note, each has to answer once.

**Cost.** A daemon that the archive listed by its record keeps the exit code at 3 until it answers or is retired. An invited one that its owner has since started without the genesis is missed while it is down.

**Test.** `TestASilentDaemonCountsAsServingUnlessItIsKnownToFollowVerdicts`.
