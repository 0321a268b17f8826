# Readers of a dead holder waited for trials whose results were ignored

**Found by** `make quick`. `TestReadersOfADeadHolderHoldUpNoOthers` failed 17 of 320 runs at `581b1067`, with reads of up to 70 s where it allowed 60. It runs in virtual time, so the order of goroutines decided.

**Cause.** A server's reads join the shared line when they time out, and each arrival gives the holder a new name there. Every name got a trial of its own, although a read under an old name starts again whatever its trial shows.
Each trial waits for an empty line, behind reads that take 5 s to time out. Five arrivals cost about 50 s even in the runs that passed.

**Fix.** A timeout under an old name starts no trial. The read goes straight to the newest name. The slowest of 320 runs now takes 24 s.

**Wrong guess.** Skipping only the trial's read gained nothing: up to 64 s. The time is spent waiting for the empty line.

**Cost.** A read can use up its three new starts sooner. The test of 30 readers on a narrow line blamed no holder in 80 runs.

**Test.** The same test now allows 30 s, and fails without the fix.
