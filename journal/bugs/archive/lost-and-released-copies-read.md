# An auditor that came back read copies that were lost and released

## The problem

Auditors that returned from an outage once challenged copies that were lost and already released. Those failures counted against the provider a second time.

A verdict stops listing a loss when the copy is restored, and also when it is released. The auditor told the two apart by the newest catalog version at hand.
After an outage it can learn a verdict before it has fetched the version that the verdict adopts. The older version still had the copy, so the auditor took it for restored.
A provider whose copies are all released is still challenged on them, so the reads went on after the version had arrived.

`TestARestartedAuditorDrawsNoCopyThatWasLostAndReleased` holds the version back for one or two slots. It showed two paths:

| the auditor | it read the lost copies |
|---|---|
| kept running | in every later slot, since `learnLosses` had marked that verdict as dealt with |
| restarted | until the version arrived, since `recallReleased` waited for it |

## Options

- Mark a verdict as dealt with only once its version is at hand. That was the first guess. It turns the first row into the second, and leaves the second.
- Count a loss that left the verdict as released for as long as the auditor cannot tell. This was chosen, and it mends both rows.

The cost is that one auditor passes over a restored copy until the next verdict.
