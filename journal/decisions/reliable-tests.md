# Tests that pass on 2 cores and on 32

> Scenarios stretch time on a small machine, and each flaky test had a cause.

The suite must pass every time on either machine. Repeating it showed failures of three kinds: too little processor time,
faults in outside programs, and faults in the product that only some random draws reach. Figures are from a shared machine
of 32 threads under a load of 80 to 180. Two cores means `nice -n -15 taskset -c A,B`.

## Scenarios on two cores

`colluders.yaml` makes 591,300 real challenges in each epoch of 25 s. Fewer auditors or providers would be another test, so
`--slow N` stretches time, and keeps the work and the faults. We guessed that a factor of 4 would do.

| scenario | factor | cores busy | result |
|---|---|---|---|
| colluders | 4 | 1.9 | links dropped, and no quorum formed again in 5 minutes |
| colluders | 12 | 1.4 | passed in 705 s, with every planned challenge made |
| attacks | 10 | 1.6 | passed in 644 s, with every planned challenge made |
| faults | 4 | 0.9 | passed in 261 s |

Stretching gains less than its factor: `colluders` took 5 s of processor time an epoch for an auditor at full speed, and 11
to 15 s at a twelfth of it. Each test therefore names its own number of cores, and `attacks` now runs at 12 too. The first row predates the change that starts
challenges only as fast as they finish, and was not repeated.

## Where the time goes

`taskset -c 0,1 .ci/run` passed at `90e404c` in 53.5 minutes, with warm caches and other work on the remaining cores.

| part | minutes |
|---|---|
| lint and `web` | 2.4 |
| simulation and model | 2.0 |
| unit tests, with `-race` | 6.7 |
| `e2e` | 10.2 |
| scenarios: `colluders`, `faults`, `attacks` | 11.7, 4.3, 12.9 |
| the history checker's `minute` | 3.3 |

The one-way split, added since, takes 2.4 more. Nothing was shortened. The scenarios' length is their factor, and the two long ones
already keep 1.4 and 1.6 of the two cores busy, so they can neither run faster nor side by side.

## Faults in outside programs

- **Go's runtime crashed** in the audit tests, twice in about 35 runs with `-race`, inside the detector. In
  `runtime/time.go`, a bubble's timers share one context of the detector, and a channel's timer may fire on any thread. The
  audit tests have seven tickers that fall due together. `bubble.Test` uses one thread under the detector. Go's issue
  [78156](https://github.com/golang/go/issues/78156) reports a similar crash.
- **SeaweedFS refused the test's own uploads** in 10 of 16 fresh starts. For about 20 s its new master logs "wait for volume
  servers to join back", and holds uploads that need a volume. Only the upload in parallel parts failed, with "the client
  connection is closing". The test's client now retries. The product's code is not involved.

## Faults in the product

- An auditor halved oversized results until they fitted, and used 7 KB of 11. A changed default moved the test's draw and
  showed it. It now cuts in proportion.
- One of 24 restarts on a damaged disk never audited again. The flipped bit was in a pack's version byte, which was not
  taken for damage. The unit test tried every 37th byte, and now tries every byte of a pack's head too.

## A test that was a lottery

`attacks.yaml` must catch a cheat, and its three cheats got only about 11 jobs between them. Five runs caught 3, 3, 1, 3 and 1,
which suggests none in about one run in fifty. The clients now send three times as many jobs, under the same assertion.

On a machine with no idle time, `attacks.yaml` fails hundreds of good providers. Clients' reads then take seconds too, which
points to the processes that simulate providers. So the scenarios run alone, after every other suite.

## A regression seed is not enough

With the old timeouts put back, one of the simulation's two written-out runs passed: it had drifted again. Each now runs with
the next 24 seeds too, and both fail on the old timeouts, with real signatures and with stand-ins.

## Too many meshes at once

Four of the auditor's tests failed in one run, with verdicts over a minute late. Go ran 32 of them at once, and under the race detector a mesh that changes its roster takes up to three cores.
The product had not become dearer: two of those tests took 23.5 s of processor time, against 23.7 s before that day's changes. Once a mesh is behind, newcomers never catch up with it, so the overload lasts.
`make unit` now runs one such test for every four cores. No test's limits or timing changed. That a mesh which is short of processor time falls ever further behind was [fixed later](../bugs/auditing/short-of-processor.md).
