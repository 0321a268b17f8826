# The tests of steady jobs run in lockstep

**Problem.** They ran in virtual time with fixed keys, and still differed from run to run. Seven auditors' goroutines act at the same instants, in any order.
That order reaches the verdict's root, and so every later draw. A failure could not be repeated.

**Choice.** One goroutine now steps the real machines, and fetches are coroutines. A seed orders the events of one instant, and names the jobs. Limits and workload are unchanged.
Other tests of holds still use real runners.

In 100 simulated runs of 40 epochs, four for each `-steady-seed` from 1 on, pay waited at most 17 epochs. The test allows 24.
