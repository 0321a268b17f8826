# An auditor's own trouble can be the same as a provider's fault

In each row, every packet that any honest auditor sends gets the same reply in both worlds. That holds for any probe or lookup that a program could add.
So the reports are the same, and so is the verdict, though world A needs the provider to pass or be spared, and world B needs it to fail.

| | world A: the provider is sound | world B: it is at fault | we choose |
|---|---|---|---|
| 1 | A firewall before every auditor drops what goes to some providers. | Those providers are off. | They fail. |
| 2 | It stands before all but `f` auditors. | They are off, and those `f` lie, with copies of the items. | They fail, and [are disputed](../bugs/providers/firewall-admits-only-peers.md) if nobody else reached any. |
| 3 | One auditor's route to it loses or refuses reads, or its resolver denies the name, and `f` others slander it. | It drops those reads of `f + 1` honest auditors. | It fails. |
| 4 | The shared resolver has lost its domain, and no other. | It is off, with that domain's only name server. | It fails, unless the domain holds most providers. Then it is unverified. |
| 5 | Its name has only IPv6, which the auditors lack. | It is dead, and has pointed its name at IPv6. | It fails. |
| 6 | The auditor's line keeps its old connections, and drops new ones to most peers and to this provider. | A flood keeps those peers from taking connections, and the provider is off. | No read counts. |

Promise 4 binds in world B of rows 1 to 5. Promise 6 counts an auditor that blocks single providers towards `f`, and spares providers from trouble with most of an auditor's reads.
So the two collide where most providers are affected, in rows 1, 2, 4 and 6.

Providers that the archive knows to be good would shrink rows 1 and 2, and not close them: a firewall can let just those through, and they can be off too. They would be a new role, trusted with every verdict.
In row 4, reading at the last known address would tell the worlds apart for a running auditor, while the provider keeps that address. The row stands for one that has moved, or an auditor that never saw it.
We [rejected that](../bugs/auditing/private-zone.md), since a provider whose name no client can resolve would pass.

That is forced while a challenge stands for a client's read. Let the provider of row 4 be up, with only its name server off, or let that server deny the name to the resolvers of row 3.
Then the last known address answers in both worlds, and so does one that a peer looks up. But in world B clients cannot read, and promise 4 binds.
Row 5 is a requirement and no proof: a provider must be reachable over IPv4, and auditors with IPv6 could tell those worlds apart. Row 6 gives no wrong answer in either world, only a later one.

We tried reading over IPv6 when a name has nothing else. Row 5's provider then passes, with a fake dialer. But an auditor without IPv6 reports "not asked", so a dead provider can dodge it by pointing its name there:
`TestANameCannotDodgeChallengesByLeadingToIPv6` fails. That trades one wrong answer for another unless every auditor has IPv6, so it was undone. Nothing was built for the other rows.

The parts that could be told apart are fixed: [a lost public DNS](../bugs/names/private-names-need-public-dns.md), [peers that shut out a source](../bugs/auditors/peers-shut-out-a-source.md), and [a name without IPv4 at admission](../bugs/providers/ipv6-only-name-admitted.md).

**An attempt at row 6.** We let probes also pass while a third of the panel had each taken many in a row, and ran the link's simulation.

| probes in a row | reads that count, with four peers of six flooded | the link's other tests |
|---|---|---|
| no such rule | under 10% | pass |
| 48 | 100% | `TestSteadyRefusalsFailTooFewCountedReadsToHelpSlanderers` fails |
| 480 | 32% of ten minutes | pass |

But world A gives the link the same inputs. With 48, an auditor of seven whose own line dropped two addresses in three went from no read counting to all, which would fail sound providers. So both were dropped.
With 300 auditors such a line already counts every read, since peers that miss lose their places on the panel. That is rows 2 and 3.

**Tests.** By row: `TestKnownBugAFirewallThatLooksLikeDeadProvidersFailsThem` for 1 and 2; `TestKnownBugAnAuditorBlamesAProviderForItsOwnBadRoute`;
`TestKnownBugAResolverThatWasHalfBrokenFromTheStartFailsPrivateNames` and `TestKnownBugAProviderThatServesTheWholeMeshsNamesIsOnlyUnverified`;
`TestKnownBugASoundProviderWhoseNameHasOnlyIPv6Fails`; `TestKnownBugPeersThatTakeNoConnectionsVoidEveryRead`.
