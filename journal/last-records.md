# What the last records under load showed

A model that wrote none of the code ran real meshes under kills, pauses, splits, power cuts, wrong clocks and old disks, and checked what clients saw against 137 rules.
One run held every rule. A later one, with a new seed and on an overloaded machine, broke four rules in 5 of 54,281 cases. None of the four was about roots.

| rule | what was seen |
|---|---|
| an epoch in which a provider was dead is not paid later | Two providers lost power for half an epoch. Early in it, a split of three auditors against four had left no quorum. |
| with a quorum up, the verdict comes within 3 s | One took 3.7 s. A directed script did not repeat that. |
| an old archive folder is recovered with every change and name | It had all 98 changes, but the checker reported several names. A directed script did not repeat that. |
| `status` exits with 3 only when an auditor is unwell | It did so once when the checker did not expect it. |

**These are not explained, and have no tests.** The third matters most, since it may be a loss of names.
