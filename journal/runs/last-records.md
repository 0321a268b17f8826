# What the last records under load showed

Models ran real meshes under kills, pauses, splits, power cuts, wrong clocks and old disks, and checked what clients saw against about 130 rules.
Two runs held every rule. Two later ones, with new seeds, did not. No rule about roots broke, and no rule was changed.

| commit | rule | what was seen | cause |
|---|---|---|---|
| `63880435` | an old archive folder is recovered with every name | It lacked names for 108 s. They came back. | Unknown. A directed script did not repeat it. |
| | an epoch in which a provider was dead is not paid later | Two providers lost power just after a split, and were paid. | Probably they counted as returning late. The documented limit does not cover that. |
| | with a quorum up, the verdict comes within 3 s | One took 3.7 s. | Probably the wait for paused auditors' seals; not repeated. |
| | `status` exits with 3 only when an auditor is unwell | It did so once. | The checker ignores a wrong clock. |
| `c624ff73` | a daemon keeps a released copy for its keep time | Ten of 199 seemed to go early. | Probably the checker, whose scan of that disk stalled for two epochs. |
| | the next verdict adopts a delivered change | Three of 29 were adopted late, in a split. | Not investigated. |

**Five of the six have no proven cause, and none has a test.**
