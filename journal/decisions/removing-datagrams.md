# Removing the datagram path, and freezing the experiments

This entry supersedes [challenge-path](challenge-path.md) and [overload](overload.md).

## The problem

Auditors stopped sending datagrams because [they failed providers that connections would pass](../bugs/auditing/reaching-providers.md).
Daemons still answered them, for auditors of `928f8b1`. So every daemon opened a UDP port, and kept a second way to read a
chunk, which had to handle every fault of a store too. That was about 1,270 lines that no current program used.

## Options

| option | result |
|---|---|
| Keep answering | Only old auditors gain. They already use a connection when a provider's UDP is blocked. |
| Remove the path, but accept and ignore `--datagrams` | No config file breaks, but the flag stays in the code for old setups alone. |
| Remove both (chosen) | A daemon that is given the flag or the setting refuses to start, and names it. The changelog has the step. |

## What changed in the tests

- The provider's tests read chunks through the datagram path's functions. They now send a challenge over HTTP, as auditors do.
- `block_udp`, `small_mtu`, `lose_packets` and `refuse_datagrams` had no effect on a run, since nothing sent datagrams. They are gone.
- `refuse_ordinary` had become the same as `drop`, but the checker also requires that such a provider fails within two epochs.
  That check stays: the act is now `shirk`, and the rule is `shirkers-fail`. The other half of the rule applied only to a provider that had served a datagram.

## The experiments

They import `internal`, and CI built them, so every refactoring had to mend designs that had already lost. Each is now frozen at a commit.
Checking the commits found one wrong claim: the three patches in `overload` do not apply at `928f8b1`, which the README named. They apply at `d3ab7a7`.
