# A provider could hide behind the private zone that it serves

**Found by** an independent test of [the resolver's test](../../decisions/link-resolver.md), on real processes. It was a regression from that change.

**How it showed.** The provider `p0.attic.internal` was off for a fifth of each epoch, together with the name server of `attic.internal`.
It passed three epochs of three, unverified and with no silence counted. As `p0.attic.org` it failed.

**Cause.** A private name was tested in its parent domain, whoever served that. We had looked for one name that every sound resolver answers, and there is none.
For the same reason, a name with no dot had no test under `ndots:0` or with no search list, so a broken resolver failed its provider.

**Fix.** The auditor learns what its resolver can answer, and tests by the best that has ever passed: a random name with no dot, for such names only; then one under `com`; then any name of the mesh.
A provider has no say in the first two, and cannot fail the third while any other name answers.
A private domain with over half of the providers is still tested itself, since losing it affects most of an auditor's reads.

| other option, by reasoning only | what it would break |
|---|---|
| Test the top-level domain. | Nothing counts where no server knows `internal`, and `p.attic` can serve its own. |
| Pass if any of these names answers. | A resolver that has lost its upstream still denies names under `test`, or answers from its cache. Good providers would fail. |
| Pass if the provider's own domain answers, or else the neutral name. | While the neutral name fails, the provider keeps its passes and voids its failures. |
| Void when the failing domains together hold most providers. | Providers that really die with their own domains would not fail. |
| Read at the last known address. | An auditor has none after a restart, and a name that clients cannot resolve would pass. |

Measured once each on real processes, with four auditors, four providers and two epochs of 10 s under the fault:

| fault | `p0` before | after |
|---|---|---|
| `p0.attic.internal` and its name server are down | unverified, then unproven | fails undisputed |
| names with no dot, `ndots:0`, and the resolver fails for all | fails undisputed | unverified, no accuser |
| `p0.attic.internal` is sound, and the resolver fails for all | unverified, no accuser | the same |
| all providers are in `corp.internal`, and only that fails | unverified, no accuser | the same |

**A regression from that fix.** Four sound providers were `nas.siteN.corp.internal`, and the resolver lost `corp.internal` but kept the public DNS.
No one domain held most providers, so the name under `com` decided. On real processes all four failed undisputed, in two epochs of two.
Now, where several private domains together hold most providers, one of them must answer too (`TestLosingAllPrivateDomainsFailsNobodyIfTheyHoldMostProviders`).
We ask for one domain and not for most, so a provider can hide only while every other provider's private domain is down as well.

**What is left.** In each row, every lookup gets the same reply in both situations. An auditor that has just started has no address to try either.

| the provider is at fault | the auditor is | we choose |
|---|---|---|
| It is down, and is the only server of most providers' domain, of the search domain, or of all that the resolver knows. | Its resolver has lost that domain. | Nobody fails, and nobody is paid. |
| It is down with its own small domain. | Its resolver has lost that domain alone. | It fails, since promise 4 wins. This is the fix's cost: it used to be unverified. |
| It is down, in a closed network whose resolver knows only some of the mesh's names. | Its resolver has answered only those since it started. | It fails. |

While a resolver that once had the public DNS lacks it, reads of private names outside the shared domain did not count. [That is fixed](../names/private-names-need-public-dns.md).

**Tests.** `TestReadsOfPrivateNamesCountExactlyWhileTheResolverWorks`, `TestAResolverThatLosesItsUpstreamFailsNoPrivateName`, `TestLosingTheZoneOfMostProvidersFailsNobody`.
What is left has `TestKnownBugAProviderThatServesTheWholeMeshsNamesIsOnlyUnverified` and `TestKnownBugAResolverThatWasHalfBrokenFromTheStartFailsPrivateNames`.
