# The daemon's page, and earnings and good copies in the explorer

**Problem.** A volunteer had no view of their daemon, and no notice when it failed. Only the archive's own command could count good copies.

## The daemon's page

The daemon renders it, with no script. It has verified the verdicts itself, so a second verifier in the browser would prove nothing more.
It has a port of its own, since the public port is reached through relays and `--metrics` is often opened to a network. It answers only to loopback names, which stops DNS rebinding.

Figures are fetched only while somebody looks: 40,000 daemons that tested their address every minute would make 670 calls a second at the reception.
A visit waits two seconds, shows what it has, and reloads. A period's earnings are fetched again only while some are held.

The webhook reports one state, and not two. With separate events, "no longer suspended" could arrive in the minute in which the verdict fails the provider. A missing bulletin ends no suspension.

## Earnings in the explorer

Thirty days would take 720 heads and 720 proofs. The verifier now reads statements, which take six requests. The rule for held pay is the explorer's earlier one:
for a provider that was emptied or retired while pay was held, it says "not known here", where the daemon's page has the exact figure.

## Good copies in the explorer

| option | result |
|---|---|
| a count that a server computes | complete, but the page's only unverified figure |
| a count in the verdict | verified, but every auditor would need it each epoch, and it changes the rules |
| the listings of all failed providers | exact, but 800 providers of 900 copies are 700 MB (calculated) |
| the neighbours of random IDs, by proofs | a request for each item, and biased by the gaps between IDs |
| a run of neighbours from the tree files | chosen |

IDs are hashes, so a run is a fair sample, and its nodes verify against the catalog's root. Static mirrors serve it too.
With 40,000 providers and 40,000 items, a sample of 10,000 took 6.1 MB, most of it providers' rows, and 1.6 s on a busy machine. A catalog of many changes scatters the nodes, which was not measured.
A sample cannot list the few items that are down to one copy in a large archive, and the page says so.
