# A service that died between two changes left the only copy unlisted

**Problem.** In an independent test of repair, by a model, a stock server's only copies were marked lost and came back. The service cleared that with two changes, and its machine died after sending the first. The files then had no holder, and a second service could not mend that.
A review by a model found the same pattern in two more places. Correcting a size dropped the item before listing it again, and providers prune a dropped item. Every change called scheduled parameters off, and the next scheduled them again.

**Cause.** Auditors get changes one by one, and adopted the first alone. Only a note in the dead folder said what was owed.

**Fix.** There are two parts, and neither changes a signed format.

- The change that unlists has the not-before 2^48, so it is never due. A verdict adopts it only together with a later one. The auditors of every release behave so.
- The first change lists what is owed as catalog settings, and the second drops them. Any folder signs that before anything else.

| option | why not |
|---|---|
| Clear a loss in one change | It needs new rules, and does nothing for sizes or for meshes on older rules. |
| Only the settings | The copy would be unlisted until somebody signs, and a dropped item could be pruned after a week. |
| Only the not-before | The next change of any other folder would make the release due. |

A change that calls parameters off must be due, since it carries other work. So they wait for the next command or round of the service.

**Cost.** A cleared or corrected item takes about three more entries in each of the two changes. While parameters are scheduled, each change lists or drops a few. Each command that signs makes a few more lookups in the catalog.

**Tests.** `TestAnotherFolderFinishesWorkFromAnyOfItsChanges`, and `TestTheNotesOfAnEarlierReleaseAreFinished` for the upgrade.
