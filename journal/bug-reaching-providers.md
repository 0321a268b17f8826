# How an auditor reaches a provider can decide its standing

**Found by** independent tests of standings, of providers and of the project's own notes, by models.

**How it showed.** A dead new address passes for three epochs, and a provider that moves can fail. A broken resolver, or a lack of IPv6, accuses a sound provider or keeps a dead one passing. A neighbour's datagrams, or a slow daemon's loss of UDP, fail a sound one.

**Still open.** Fixes were drafted, and passed their own tests and most of the cases. They are not in the product, since the auditor's suite and the simulations were not run on them.

| fault | the draft |
|---|---|
| the old address passes | each adoption has its own deadline |
| a move fails | any failure turns a read to the other address, and pending addresses are tried while verdicts are late. It costs up to four requests a read. |
| the auditor's own resolver | a control lookup shows whether it works. A lack of IPv6 accuses only a name that dropped IPv4 within the hour. |
| a dead provider that few can ask | under rules 4, a pass becomes `unproven` in its second such epoch. `repair` would still make no copy. |
| a shared port | a datagram names the provider's key, in 33 more bytes |
| a slow daemon without UDP | failed five good providers in a scenario, on an overloaded machine. Whether the draft or the load did that is not known. |

**Tests.** The README's known issues name the cases, which are expected to fail.
