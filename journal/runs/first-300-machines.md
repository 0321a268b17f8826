# What 300 separate machines showed

> What 300 separate machines showed that virtual time had not.

## Problem

In virtual time, 300 auditors closed an epoch 0.6 s after cutoff, and 3.1 s under the worst attack. That leaves out
sockets, bandwidth, clients, and attackers that cost their victims processor time. `scenarios/full-faults.yaml` has all
four: one core for each auditor, three sites up to 200 ms apart, generated outcomes, 2,000 clients and 21,000 jobs a minute.

## The first run

No promise broke, and every speed target that involves a client was missed. One run, at commit `17e87da`:

| epoch | median auditor had the certificate (s) | 99% of clients had a row (s) | most received from peers (MB) |
|---|---|---|---|
| healthy, the first | 0.72 | 6.7 | 6.7 |
| healthy | 0.68 to 0.81 | 3.0 to 3.8 | 7.6 |
| 99 killed at cutoff | 1.31 | 5.7 | 14.5 |
| 99 frozen at cutoff | 1.17 | 3.5 | 18.0 |
| 99 fork, withhold and flood | 19.9 | 28.1 | 105 |
| 99 stall, seal phantoms and report late | 9.6 | 19.9 | 150 |

## Clients took longer than the whole protocol

The guess had been that the last hop was one round trip and not worth measuring. Three things were on it:

- A client decoded the roster's 300 keys only when a verdict came. It now does so while it waits.
- It synced the 100 KB charter together with each epoch's record. The charter now has its own file.
- After 25 s of waiting it held requests at eight servers, and checked a certificate from each. It now holds one until
  the verdict is overdue.

Each client also kept an idle connection to every auditor that it had handed a job to, and the client machines ran out of
descriptors. Some of the delay is the laboratory's, since 250 clients shared two cores.

## A flood of requests, not of data

Flooders sent only 330 messages a second to each victim. But a fifth of those asked for 100 batches, and the allowance
was 2 MiB *for each peer*. Attackers each pulled 500 to 730 MB in one epoch, and honest auditors spent their one core on
sending it. A limit for each peer means little when a third of the peers spend theirs together.

| option | |
|---|---|
| Serve each batch to a peer at most twice | Still 99 times the input set, and a lost answer could stall an honest peer for good. |
| Stop reading from a peer that sends anything invalid | A flooder need send nothing invalid, and a peer that runs a newer version would look like one. |
| **Make allowances shares of a total, with a small one for batches** | Chosen. Any auditor can supply a batch, so an honest peer loses little. Listings and proposals may have one source, and keep a larger share. |

The options were weighed by argument; only the chosen one was built.

The flood was not what made that epoch late, as [later runs](full-scale.md) showed.

## Overload fed itself

On a machine with too little processor time, 31 auditors never finalized an epoch. Each started up to 4,096 challenges,
peers' messages waited behind them, connections timed out, and new handshakes added to the load. The runner now yields
after every eight starts, so challenges are shed and the protocol goes on. On the same two crowded cores, verdicts then
came 9 to 15 s after cutoff, with about 1% of challenges made and no good provider failed.

## Two rehearsals that measured the laboratory

With 30 auditors making real challenges, 8 provider cores ran out of descriptors, and 12 ran out of processor time. The
mesh then failed nearly all providers, rightly: they did not answer. These machines' traffic passes through a tunnel in
user space, and a provider core served about 3,200 new connections a second. Full scale would have needed about 270 such cores, before [farms became cheaper](../decisions/provider-farms.md).
