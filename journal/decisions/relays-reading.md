# Reading a provider through relays that nobody trusts

Half of all volunteers are assumed to be behind NAT. A plain tunnel worked, but its 404 once got intact copies marked lost, and its silence fails the provider.
So a provider has several relays, all in its one URL, and no signed format changes. Two demands then pull against each other: one relay must not fail a provider, and further tries must not hide one that drops a tenth of its reads (promise 4).

## Further tries and promise 4

A reader cannot tell a request that the daemon dropped from one that the relay dropped. A daemon that ignores its first relay looks exactly like a good daemon with a bad first relay.
No rule can fail the one and pass the other. With three independent tries, a tenth becomes a thousandth.

| option | result |
|---|---|
| Retry, and nothing else | Measured: a daemon whose store failed every tenth read failed 0 of 200 challenges. |
| One relay for each challenge | Reasoned: one bad relay of three fails a third of them. |
| Stop excusing failures once every relay has shown some | Reasoned: an auditor sees one such failure an epoch, so it needs hours of memory. It fails reads that a client would complete, and a daemon dodges it by dropping on one relay only. |
| Signed refusals are final, or TLS to the daemon | Reasoned: covers errors, but not a disk that hangs. TLS also adds a round trip to every challenge. |
| **All tries carry one tag, and the daemon reads its store once for them** | Measured: 20 of 200 failed, with 200 reads of the store. It covers hangs too, since later tries wait for the first. |

The shared answer is keyed by tag, item and range, and the read goes on if the first try hangs up. Otherwise the first relay could spoil it for the others.

What stays hidden is a changed daemon that drops single requests, and loss on one tunnel's path. Clients race in the same way, so their reads succeed whenever a challenge would, at most 3 s later.
A provider was always allowed to be that slow. Promise 4 thus holds for reads, and not for single requests. `curl` does see those drops.

## Racing

- The head start is a fifth of the time to answer. The 250 ms between a name's addresses covers only a handshake. A whole relayed answer takes three round trips and a disk seek, so that would often double the load (reasoned).
- A short read is won only by a whole answer. If the first verified byte won, a relay could send one chunk and stall.
- A long read changes relay every 10 s. At first the relay whose turn was over only went to the end of the order. The seeded test found a case (seed 323) in which a relay that trickles won every race,
  because the honest one needed over a second: 73.5 s for 320 KiB. That relay now sits out one race, and all 600 seeds take under 35 s.
- Bad data needs every relay, and at least two. Treating it always as silence is simpler, but then no relayed loss is found unless the daemon owns up.
- For a provider that moves, the reader's own trouble at one address excuses the read. That rule was not copied: a provider could list a port that many firewalls refuse, keep its passes and lose its failures.

## The cap on load

Letting extra tries overdraw the slot's allowance would displace contests, so a slow relay could help slanderers. They take only what is left, and so postpone exams.
The bound is therefore unchanged in reads of the store, and up to four times as high in requests. Trials were first paced as if each read used every way, which would make them three times slower. They now count the tries that were made.

## Uploads

The first plan covered only reads. But a relay can drop an upload and answer 204. The archive then lists a copy that is not there, and the provider fails through all its honest relays.
With the signature check taken out, the test shows the first half: the upload succeeds, and the copy cannot be read. So the daemon signs every answer that has no proof of its own.
