# A provider can hide behind the private zone that it serves

**Found by** an independent test of [the resolver's test](link-resolver.md), on real processes. This is open.

**How it showed.** The provider `p0.attic.internal` was off for a fifth of each epoch, together with the name server of `attic.internal`.
It passed three epochs of three, unverified and with no silence counted. As `p0.attic.org` it failed. The auditors' resolvers must forward that private zone to the provider's server, so a stranger cannot arrange this.

**Cause.** A private name's zone is its parent domain. Reads do not count while that fails to answer, whoever runs it.

**Why it is open.** The auditor cannot tell a provider's own zone from the one that a whole site shares.

| option | what it would break |
|---|---|
| Test the top-level domain. | Nothing counts where no server knows `internal`. |
| Pass if either domain answers. | When the auditors lose their way to a site's name server, all of its good providers fail. |
| Excuse a zone only if most providers are in it. | Nothing that we know of, if the other zones pass when either domain answers. The auditor would need every provider's zone as an epoch begins. We did not build it. |

**Tests.** `TestKnownBugAProviderCanHideBehindThePrivateZoneThatItServes`.
