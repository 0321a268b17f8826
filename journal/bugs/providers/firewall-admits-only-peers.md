# A firewall at most auditors failed good providers undisputed

This is partly fixed.

**How it showed.** A firewall let three of four auditors reach only their peers. On real processes, a sound provider failed undisputed in two epochs of two.

**Cause.** Scoring finds a cut-off auditor by the providers that more than `f` others reached. With `f` others or fewer there are none.

**Fix,** in rules 5. If no provider is reached, an auditor that lost most of its runs to silence at once is no accuser of the providers that another auditor vouches for.
They still fail, as promise 4 demands, since that auditor may lie. But the failure is disputed, so pay is held and no copy is released.
The same provider is now disputed in both epochs. With all providers really dead, it fails undisputed as before.

**Cost.** If all providers die at once and one liar vouches for them, they are only disputed, and are paid for that time if they pass again. No repair waits, as there is nowhere to copy to.

**What is left.** In each row the auditors' reports are the same.

| the firewall | looks like | why we do not dispute it |
|---|---|---|
| is before every auditor | all providers dead, and no liar | A mesh that is down would be paid for it. |
| lets some provider through | most providers dead, and a liar | One liar could hold up repair while the last copies are most at risk. |
| lasts for less than a slot | a brief outage of the providers, and a liar | Some provider is then reached by chance, or too few runs end at once. |

We first drew the line at 40% of the runs, to cover the third row. A firewall of 0.8 slots still failed a provider undisputed, so we took the 75% that scoring already uses. With that it does so in 9 of 15 simulated meshes.
The link cannot see such a firewall. It would have to connect to a host that is neither a peer nor a provider, and a mesh has none.

**Tests.** `TestAFirewallAtMostAuditorsProvesNoFailureOfAGoodProvider`, `TestLiarsCannotPassOffDeadProvidersAsAFirewallWhileOneIsAlive`, `FuzzStandingMatchesBruteForce`.
What is left has `TestKnownBugAFirewallThatLooksLikeDeadProvidersFailsThem`.
