# Attacks in combination: ask less, and read less

> Requests are rationed, and a peer that sends what nobody asked for is left unread.

## Problem

On [300 machines](../runs/first-300-machines.md), two epochs with 99 attackers had their certificates 19.9 s and 9.6 s after cutoff.
Honest auditors received up to 105 and 150 MB. The targets are 10 s, to the clients, and 75 MB. The benchmark had mounted
one attack at a time, with free sockets, and had never passed 3.1 s.

It now mounts both combinations, charges 40 µs a message and 4 ns a byte at each end, and makes scoring share the core.

**It reproduces the traffic, and not the delay.** With the allowances of that run, the first combination takes 2.3 s in
virtual time, while an honest auditor sends 133 MB. Links have no limit on bandwidth there, and the real machines' traffic
passed through a tunnel in user space. So the waits below are lower bounds. The delay had [another cause](unlike-seals.md).

## What the bytes were

| kind | cause | change |
|---|---|---|
| batches, 38 MB | Late reporters claimed batches and sent none. We asked again every 0.6 s, and at cutoff they answered every request. | Until the seal, a failing peer is asked ever more rarely. |
| proofs of forks, 7 MB | Every signer was asked for all 99. | Three are asked, and four times as many after each 0.3 s. |
| listings, 6.7 MB | One forked slot made a signer spell out all ten. | A print for each slot, as well as each author. |
| queries, 27 MB at one auditor | Voters asked one peer about listings that were already on their way, and repeated whole windows. | Neither is done now. |

Two costs were in time alone. The verdict computed from an auditor's own seal is wrong whenever seals differ, and the right
one had to wait for it: 1.6 s at one auditor of the real run. It is no longer computed. Storing a verdict also made two copies
of the input set, and now makes none.

## A flooder that is read at all

The transport let each peer send 24 MiB at once and 64 KiB/s after that, since it cannot tell data from junk. The protocol can.

| option | |
|---|---|
| Disconnect a peer that sends anything invalid, or has forked | A flooder need do neither. An auditor that lost its disk may fork, and rightly sees honest acknowledgements as invalid. |
| Charge only for known kinds of junk | The flooder moves to reports or votes. |
| Charge for all that changes nothing | An honest answer that loses a race changes nothing either. |
| Grant bytes with each request | Liars earn a megabyte each by claiming batches that do not exist. |
| **Charge for all that was not asked for, and pause a peer in debt** | Chosen. A ledger strikes off each request once. |

Only the last was built. Pausing an honest peer would be serious, since all 201 may be needed, so the simulation and every
scripted test fail if that happens. Reading the code found three ways that it could have: answers that arrive after their epoch
is final, repeated windows of queries, and acknowledgements in a long backlog. A message is read before it is judged, so the
limit on its size now follows the charter: 181 kB at 300 auditors, not 1.2 MB.

## Measured

`go test ./internal/agree/replica -run xxx -v -bench Close -benchtime 1x -timeout 0 -auditors 300 -epoch 60s`, one run each, for the
worst honest auditor. The processor is a busy AMD EPYC, and each thread's own clock is charged. The rows were taken over
successive commits, in which honest batches also grew from 4.3 to 4.7 MB an epoch. In the first two, the liars never vote.

| 99 liars | wait before (s) | after | received before (MB) | after |
|---|---|---|---|---|
| fork, withhold and flood | 2.07 | 2.11 | 16.4 | 14.7 |
| stall, seal phantoms and report late | 1.89 | 1.31 | 38.3 | 13.6 |
| send valid repeats as fast as they are read | 0.66 | 0.68 | 75.3 | 25.3 |
| give each peer its own version of the last slot | 1.97 | 1.56 | 43.7 | 7.3 |
| the same, with batches filled to the limit | | 1.63 | | 38.6 |
| the same for every slot, with small batches | | 2.21 | | 13.8 |
| hand all their batches to one auditor as it seals | 7.63 | 2.99 | 5.5 | 5.7 |
| the same, filled to the limit | | **5.52** | | 37.4 |
| show it one batch each, and all claim them | | 4.09 | | 5.8 |
| (none) | | 0.66 | | 5.4 |

In the first row an honest auditor now *sends* up to 37 MB, against 26 MB; the cause was not found. With filled batches, the one
auditor that has them sends 128 MB, which takes no time here.

`scenarios/combined-attacks.yaml` has 61 real processes, on five or six cores of a shared machine. The two attacked epochs reached 99% of
clients in 2.8 and 2.4 s, against 1.4 s for the calm one. Honest auditors received 1.2 and 1.6 MB against 0.5 MB, and peaked at 31 MB of
memory against about 22. An earlier run, while the machine's load rose past 600, took 8.1 and 24.7 s. [Later runs](../runs/full-scale.md) at 300 peaked at 195 and 155 MB.

## Wrong guesses

- **That any auditor can supply a batch,** which was the reason for a small allowance of them. Liars can make one auditor the only source
  of 990. At 100 auditors, with filled batches, that took 10.7 s. The allowance now starts at a share of three times the bytes
  held, and it takes 2.6 s. Auditors also start at better-spread places in the list.
- **That a ration should widen with time.** A proof first asked of a liar, seconds before the seal, was then asked of everyone: 2.6 MB.
  It now widens with the requests made: 0.07 MB.
- **That one free answer for each thing asked is enough.** A request is repeated about twice a second, and a slow peer answers every
  repeat. At 300 auditors a proposal has about 30 kB and a peer can save up 184 kB, so by arithmetic a proposer that was 4 s late was left
  unread. Runs with 13 and 100 auditors and a 4 s backlog never showed it, since the budget shrinks as proposals grow. Repeats now earn
  answers too, but only after the seal: before it, liars could save them up all epoch.

## Forks stay quadratic

Besides batches, `Close/forks` now receives 0.08, 0.45 and 2.5 MB at 30, 100 and 300 auditors. That suggests about 22 MB at 1,000,
and 100 MB if every slot is forked. Neither was run.

It cannot be linear while a receipt takes one step. Any version that three honest seals name may have a receipt that its author
hides, so the input set must list them all, and liars can make `f × slots × n/5` of those. A second step would make the version unique:
auditors would acknowledge only a batch that a quorum has already signed for. That takes 39 MB of signatures in every healthy epoch,
or 3.6 s of pairings, by arithmetic. It was not built.
