# Bugs in granting providers' requests

**A listed address was taken for a present one.** On real processes, two homes that got each other's IP addresses were both refused, and failed, for good. So was a volunteer who had lost its key and joined anew from the same home. The service now also asks there for the key of whoever is listed, and refuses only if that answers. Two providers may then be listed at one address. A URL that a daemon finds names its key, so the other daemon answers none of its reads. Taking the address from the earlier provider was rejected, since its record needs some URL.

**The suggested relays were not signed.** A proxy before the reception swapped them, and a newcomer listed only the proxy's relays. All of a provider's relays together can fail it and get its copies marked lost. The service now signs the list. Reading it from the catalog would have cost three proofs a relay, and lagged by a verdict. An earlier list can still be replayed, and the caller's address is still the reception's word.

These were shown by unit tests:

**A number was taken for a request.** Any request with the last granted number was answered `done`. Two folders with one key get there once a clock, or a thief, has put the numbers ahead of the time. The answer is now `done` only if the catalog shows what is asked, and otherwise `stale`. A stored hash of the request would have taken one more entry for each provider.

**Joining again changed the payee at once,** with no wait and past `--approve-payees`, because the check applied only to providers in service. It now applies to every known key.

**A leaving copy could go to its owner's other machine.** `leave --cancel` then left one owner with two copies. A recorded move can be cancelled, so its copy now bars its owner, as an absent one does.
