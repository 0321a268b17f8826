# A quick check, and a shorter CI

This entry supersedes "Where the time goes" and "Too many meshes at once" in [reliable-tests](reliable-tests.md).

## The problem

The only check was `.ci/run`, which took 28 minutes on 32 idle cores. Even the unit tests needed an idle machine, because 61 tests
of the auditor ran whole meshes with one-second epochs in real time. Its stages ran in turn, and most left most of the cores idle.

All figures below are from a shared machine of 32 threads under a load of 40 to 165, unless they say otherwise.

## `make quick`

| change | what it gained by itself |
|---|---|
| The auditor's meshes run in virtual time, on a network in memory | Load no longer changes their result. In a trial on two overloaded cores, all 61 passed in 90 s, while only 32 of those in real time had ended after 230 s. |
| Slow packages are split over processes | In one process, `auditor` took 150 s, `archive` 139 s and `challenge/audit` 106 s. In four, the slowest parts took 64, 56 and 51 s. |
| `-trimpath`, and no `-count 1` | Unchanged packages come from Go's test cache, which checkouts on one machine then share. |
| `-short` skips `TestAnOverloadEnds` and `TestItemsJobsAndIdleAuditorsMeetTheirTargets` | They took 32 and 15 s, and a single test cannot be split. |
| `-short` skips `TestHeldRequestsTakeBoundedMemory`, and runs a sixth of the seeds in `agree` | The test took 13 to 48 s. `agree` took 68 s of processor time with all its seeds. |

Before the last change, the short tests took 127 s on eight busy cores with no cached results, and 725 s of processor time.
That leaves out `go vet`, and the build cache was warm.
After it, all of `make quick` took 228 s on four busy cores with no cached results, and 761 s of processor time, which includes some compiling.

We did not add `t.Parallel` to the fixtures. `bubble.Test` cannot be parallel under the race detector, and some tests change
package variables. Splitting by process needs no change to any test. Its cost is one more link of the test program for each part.

Virtual time cannot show a fault in real sockets, or a daemon that is too slow. So `TestInRealTime` repeats four of the mesh tests, in a stage of its own.
`synctest` reports a skipped test as passed, which hid the tests of known bugs, so `virtual` passes the skip on.

## CI

- Lint, the web tests, the simulations and the unit tests with `-race` now run side by side. The first three run under `nice`, because some unit tests use real sockets.
- The unit tests are split as in `make quick`. With `-race`, a sixth of `auditor` took 71 s, and a sixth of `challenge/audit` 68 s. `challenge/route` took 109 s, of which one test took 88.
- The experiments are [no longer built](removing-datagrams.md).
- Each scenario already named the cores that it needs, which is about twice what it keeps busy. `pace.Reserve` now shares the machine by those numbers.
  On 32 cores, the six small scenarios need 28 and run together. Their epochs take 90 s that way, and 395 s in turn (calculated from their files).
  The two that need 24 cores still run alone, since `attacks.yaml` fails good providers on a machine with no idle time. On two cores, every scenario runs alone, as before.
- `e2e` still has the machine to itself. Under a load of 165, `TestARepairGoesAheadOfScheduledRules` missed the epoch that it had scheduled.

The whole of `.ci/run` was not timed after these changes. It prints each stage's time.
