# No read counted if the source addresses could not reach the peers

It was a regression from [probes](../../decisions/link-probes.md).

**How it showed.** Four auditors had `--source` addresses that reached the providers and no peer, as when peers are on a VPN. On real processes, a sound provider had no counted read in three epochs.

**Cause.** Probes left only from the source addresses, to test the path that reads take.

**Fix.** A probe also tries the default address, if its source has reached some provider and has never reached that peer.
The same provider then had 280 counted reads in each epoch. It was unverified in the first, of 10 s, and verified in the other two. Probes miss until a first read has connected.

| other option, by reasoning only | what it would break |
|---|---|
| Always probe from the default address, or always fall back on it. | When the source's own line fails, its silences count. |
| Fall back for every peer that the source has never reached. | The same, for a source that is broken from the start. |
| Fall back for peers at private addresses. | The same in a private mesh, and public peers that admit only the roster's addresses stay out of reach. |

**What is left.** A provider can turn the fallback on and never off. If every provider is dead as the auditor starts, that looks like a broken source, and nothing counts until one is back.
Probes over a VPN say nothing of the source's line, so only scoring discounts an auditor that loses it.

**Tests.** `TestProbesLeaveFromTheDefaultAddressOnlyForPeersThatAWorkingSourceNeverReached`.
