# CI in under twenty minutes

> The suites that wait for epochs now wait side by side, longest first, and their compilers run in the first phase.

This follows [tests-in-memory](tests-in-memory.md). CI took 1,341 s on 32 idle cores, against a target of 1,200.

## Stages

| stage, s | before, with warm caches | after |
|---|---|---|
| side by side: lint; web; evidence; unit | 153; 324; 389; 445 | 198; 289; 348; 351 |
| `compile-ahead`, beside those | none | 57 |
| real-time | 34 | unchanged |
| e2e | 587 | 325 |
| scenarios | 245 | unchanged |
| in all | 1,311 | about 955, by adding those |

The first phase and `e2e` were each timed once, on 32 cores. At least a quarter of those stayed idle during `e2e`.

**Two unit tests failed in that first phase,** at a load of up to 190. Both race real time, and both are unchanged.

- `TestOneHonestServerOutweighsOldAndForgedBulletins` used the old bulletin, and then passed 324 times under load. Delaying the honest server gives the same result every time: the newest bulletin gets only 0.4 s before an older one may win. `581b1067` has the same code. It is now a [known issue](../../docs/reference/known-issues.md#cost-only-time-or-availability).
- `TestReleaseReadsAnotherCopyIfTheOneThatItReadIsMovedMeanwhile` runs a whole `move` inside a provider's answer. It took 11 s while those 324 runs added to the load. The release had by then gone on, and met the lock that the move still held.

## Where the time went

These figures come from a shared machine under a load of 200 to 900, mostly from three cores with temporary files in memory. So they are too high for an idle one.
A run of the whole stage on that machine starved its meshes, and was stopped.

| suite | wall time, s | cores busy |
|---|---|---|
| `upgrade`, whose recorded meshes share addresses and so run in turn | 387 | 1.0 |
| `explorer` | 330 | 0.6 |
| `install`; `windows`, both with much to compile | 532; 353 | 1.2; 0.9 |
| `daemon` | 258 | 1.4 |
| `nat` | 45 | 1.4 |
| `archive`: cheats and look-alikes | 235 | 0.7 |
| `archive`: conversion; withdrawal, both with cores to spare | 81; 29 | 4.5; 4.0 |
| `archive`: its 39 other tests, together | 1,247 | 0.8 each |

A confirmed batch timed out on three shared cores, since its cheat was too busy to take a job; alone it passed in 25 s. The suite at the root of `e2e` was not timed.

Starved meshes mislead. On three shared cores the conversion timed out, and the withdrawal took 146 s. We took both for long and light, and started them together.
On twelve busy cores both then timed out, with challenges that count as not asked. The client's commands met thin verdicts beside them, and failed too. The two are short and heavy, so they now run late, in turn.
In that run the stage took 880 s, three suites at a time, and every other test passed.

The stage had two long chains, one after the other. `upgrade` and two more suites ran first, since they compile, and left most cores idle. Then came `archive`, eight tests at a time.
Go starts parallel tests in any order, so a test of 200 s could begin last.

## Changes

None was timed by itself on an idle machine.

| change | expected gain |
|---|---|
| All suites of `e2e` run in one go, seven at a time, longest first. | The shorter of the two chains, about 250 s. |
| The test of cheats starts at once, in a process of its own, and the conversion and the withdrawal follow it. The others run six at a time. | That suite takes about as long as `upgrade`, whatever the order. |
| `compile-ahead` fills Go's cache for five platforms, the changed clock and the modules, when lint has ended. | It shortens `install` and `upgrade`. It uses the cores that were idle for the last minute of the first phase. |
| Compilers that a suite starts run four at a time, at a low priority. | None. It protects the meshes. |
| The unit tests of `challenge/audit` are split in twelve, and not eight. | Its longest part took 257 s of processor time, on one thread under the race detector. |

By the figures above, and three cores for each demo, the stage keeps at most about 20 cores busy. No test's limits, timing or workload changed for this.

## Not done

- **Splitting more unit tests.** They take 6,550 s of processor time, and the dearest packages already run their tests in parallel: `archive/files` 438 s, `challenge/rerun` 298, `archive/repack` 279 and `archive/place` 274.
  We had guessed that one slow process set the first phase's length. It is mostly the sum.
- **Scenarios or `real-time` beside `e2e`.** That would gain up to 130 s, but leave the machine [no idle time](../bugs/tests/test-meshes-starved.md).
- **The files of `e2e` in memory.** Those meshes are where real syncs meet real kills.

## What CI checks in the docs

Every relative link and heading, and every command, flag and `go test` pattern of the manual were checked already. These checks are new:

- The other READMEs get the manual's checks, and so do `make` targets, PowerShell commands and the names of tests.
- Every block of Go compiles, and every block of JSON or Python parses.
- The steps of the small mesh run as written, as the worked example of the client's guide already did.
- The Python example's two scripts run under the machine's own Python. On a mesh they run only with `-python`, since the runtime takes two minutes to build.

Links to other sites are not fetched, and the other shell examples are not run.
