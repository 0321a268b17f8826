# Samples and a provider's word cleared proved losses

This supersedes the open parts of [bug-damaged-copy-restored.md](../archive/damaged-copy-restored.md) and the trials of [bug-repairs-late.md](../archive/repairs-late.md).

**Cause.** Weaker evidence erased the proof of a loss. Two ranges restored a copy that came back damaged in the middle. A withdrawal was paid after two epochs unless a read happened to meet a missing copy.

| option | result |
|---|---|
| every voter reads the whole copy | tried earlier: it starved the provider |
| no withdrawals; only the archive clears a loss | copies that are put back stay lost until someone runs `repair` |
| a withdrawal clears any loss | a liar could undo what auditors confirmed in every epoch, and `repair` would never replace the copy |
| pay all withdrawn copies once a random few are confirmed | not built: one false copy among many is nearly always paid |
| **a whole read by the daemon, and then votes on each copy** | chosen |

A withdrawal of a confirmed loss only makes the copy unavailable, which is an existing state that votes can clear. It keeps its first epoch, so withdrawing delays no repair. A withdrawal of the provider's own admission still lets the copy pass at once, since it would have passed had the provider kept quiet. Only its pay waits for votes. The timed trial, its relapses and the separate reads of copies on trial are gone.

**A wrong first step.** Votes at first counted only from the verdict after the withdrawal. That made every repair one epoch slower than before, so they now count in the same epoch.

**Measured,** in simulation:

| | rules 4 | rules 5 |
|---|---|---|
| a copy of 200 MiB with one bad chunk is restored | yes | no |
| of 1,620 confirmed losses that are put back together under the tightest cap, those still out after two epochs | 146 | 169 |
| the same with a few at each provider | 0 of 120 | 0 of 120 |
| 127 truly withdrawn copies are all paid, at a provider with 56 runs | after 2 epochs | about 25 an epoch |

The last row is the cost. With `f` liars, each copy needs more than `f` readers, and the cap on a provider's load bounds those. The second row is a known issue that stays open, for the same reason.
