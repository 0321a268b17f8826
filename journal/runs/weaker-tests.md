# Tests that asked less than their earlier forms

A model that wrote none of these tests compared each with its earlier form in git.

| test | did it ask less? | now |
|---|---|---|
| restoring above 16 KiB | Yes: no copy of 4 MiB, and none that came back damaged and then whole. | Both are back, with a copy of 16 KiB and one byte. |
| late repairs under the tightest cap | Yes: "none is late" became a known-bug test with no upper limit. | At most 14% of repairs and 4% of losses are late. See below. |
| `jobPay` | Less where it expects pay: over 100 millionths of an epoch, in place of 2% of a share. More where it expects none. | Pay is at least 5,000, and no pay is within 100 of zero. |
| "the others are silent" in `follow_test` | Yes: 11 s in place of 2. It takes 10.4 s. | Kept, since one answer cannot be told from a stale server and a slow clock. Two new cases ask for 2 s with `f+1` answers. |
| overloads in `route` | Two ask the same. The silent machine was never up, and was silent only briefly. | A new test has it answer first, and then be silent for 100 s. |
| batches in memory | Yes: the test shrank the room to one byte. | An auditor gets more than its real 24 MiB. The seam is deleted. |
| the checker and `Postponed` | It believed the verdict. | `postponed-with-cause` bounds each postponement. It held, at its limit, in a real run with a split and an outage. |
| the checker on late returns | It shares the mesh's rule. `dead-are-not-spared` bounds that for dead providers. | Unchanged. Nothing independent bounds it for a provider that drops only some reads. |
| `deadIn` | Yes: it skipped runs with generated outcomes. | The scenario says who is dead in each epoch. It held in 35 cases with 7 auditors. |
| `survey`, `mend` and the archive's fixture | No assertion changed. The fixture now places copies in a fixed order. | Unchanged. |
| a provider's return, in trials | Yes: 61 s in place of 7, by [design](../decisions/sampled-trials.md). | Both tests ask for 7 s with 30 auditors. |
| a home's gap, in trials | Yes: nothing bounded the reads after a late one. | A home answers at most one read beyond its cap for each machine. |
| steady jobs | Yes: one order of events, and two tests ignored `-steady-seed`. | Three orders, in all three tests. |
| a block that fails once | It was deleted, with the retry. | The daemon tries a read again after `EIO`. The test failed without that. |
| a damaged old manifest; a lost pack of names | Yes. | Each has a known-bug test. See below. |

**Late repairs grew unseen.** Of 1,620 simulated repairs with seeds 1 to 3, 165, 161 and 179 were late at `840c2e0`. Now 219, 186 and 211 are.
The cause was not isolated. Rules 5 add a withdrawal before the votes.

**A damaged old manifest.** `840c2e0` left out both lines wherever paths were out of order, which also lost sound names. [Checksums](../decisions/manifest-checksums.md) replaced that guess,
but released manifests have none. Putting the guess back would trade an invented name for a lost one.

**A lost pack.** Salvaging a snapshot marks it as taken in, so it happens only when the snapshot is given up. A partial view that can later be completed needs a new state.

**Fuzzing.** `FuzzFrames` held channels to the lanes' limit, though they have their own. Its check was mended.
