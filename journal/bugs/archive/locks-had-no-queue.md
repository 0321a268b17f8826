# A command could starve at the folder's locks

**Found** in a test under faults, by a model. On a slow disk, `withdraw`, `drop` and `import --private` waited 130 to 150 s while other commands kept getting the locks.

**Cause.** A waiting command tried the lock every 50 ms. One that let it go and took it again, or that had just started, nearly always came first. The original runs were not repeated, so a single long holder may also have played a part.

**Fix.** A command that waits keeps an empty numbered file in the folder, and touches it at each try. It tries the lock only when no earlier file is fresh. The lock alone still excludes; the files decide only the order.

A blocking `flock` was not used: it cannot be interrupted, and promises no order. Neither was a lock on each file, since a command that is suspended with Ctrl-Z would then hold up all behind it. Now it does so for 3 s.

**Cost.** One listing of the folder for each lock. Under contention a lock may stay free for up to 50 ms, until the next in line looks. Commands of earlier releases ignore the queue.

**Tests.** `TestCommandsGetALockInTheOrderInWhichTheyBeganToWait`, which fails without the queue, and `TestACommandThatIsSuspendedWhileItWaitsHoldsNobodyUp`.
