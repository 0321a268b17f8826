# False reports of damage

> Senders' networks share the reads, so a flood cannot starve a true report.

## Problem

Anyone may tell an auditor that a copy is damaged. Reports waited in one line of 256, of which a quarter of a slot's budget was read. A few requests a
slot kept the line full, and true reports got 429. A provider could so hide the damage that clients met.

A provider does not sign what it sends, so a true report has no evidence that a false one lacks. All that can be chosen is how to share the reads.

## Options

| option | |
|---|---|
| only listed clients may report | `get` needs no key, and most readers have none. |
| proof of work | 0.1 s a report, bound to one auditor, lets 83 cores fill all reads of 300 auditors in hourly epochs. One graphics card has more. Not built. |
| a line for each address | One IPv6 site has 65,536 of them. |
| no sender gets more than half of what is left | Twelve senders leave nothing of 4,096 places. |
| **a tree of networks** | Chosen: /8, /16, /24 and host, or /16 to /64, then provider. Branches share reads equally, and the fullest gives way. |

Behind a reverse proxy all senders have one address. `X-Forwarded-For` makes further levels *under* that address, so a sender that forges it
only divides its own share, and no list of trusted proxies is needed.

A provider gets one such read in a slot for each of its runs. Otherwise false reports about it would wait ahead of a true one for the cap on its load.

Branches go in random order. Taking turns was the first idea, but a flooder that is ahead once can stay ahead, and take that provider's one read in every slot.
Letting short lines go first fails too: a flooder would keep just one report waiting. Against a flood from one other network, a true report is
read with a chance of at least a half in each slot, at each of four auditors.

## Result

Four auditors each got about 300 false reports a second about one provider, whose daemon had no key and so could not own up. `get` then met six damaged bytes
in 80 MB, from another address. The copy was marked lost in that epoch's verdict. Before, it was marked an epoch later, and we did not trace which read
found it: the flood's own reads were of random ranges. Each is a single run.

## Limits

A flood from the reporter's own address competes with it on equal terms. So does each further network that a flooder has.
