# Port mappings went stale

**Found** by an independent test of port mapping, by a model. Each fault failed a sound provider that had no relays.

| how it showed | cause | fix | test |
|---|---|---|---|
| After DHCP gave the machine another address, the router went on forwarding to the old one. | The address was noted only when the router was found. | A renewal that finds it gone removes the mapping, and searches again. | `TestARouterIsNotAskedToForwardToAnOldAddress` |
| A NAT-PMP gateway granted 60 s, and the port then closed. | The granted time was ignored. | A mapping renews itself halfway through each lease. | `TestAShortLeaseIsRenewedUntilItIsRemoved` |
| A second daemon in a home got another port at each start. | The port was drawn at random. | The draw follows from the provider's key. | `TestASecondDaemonGetsTheSamePortAtEachStart` |

**Cost.** Such a second daemon's port changes once more, at the upgrade, unless it has joined by invitation.
