# Nobody uses a verdict that it has not recorded

**The problem.** A daemon or relay whose state folder could not be written went on from memory. After a restart it could then go back to an older verdict, if the disk was mended meanwhile, or if its clock was slow.
Two expected failures showed that. [An earlier entry](../limits/unwritable-state.md) shows that such a start looks like any other, so no test at the start can find it.

| option | result |
|---|---|
| Go on from memory, and ask a quorum after a start on an unwritable folder. | The earlier design. It guesses from the disk's present state what the last process did. |
| Refuse the verdict, and keep the old charter. | The first design. The daemon [ran a withdrawn client's jobs](../bugs/providers/full-disk-charter.md). |
| Refuse the verdict, and authorize nobody until the record works again. | Built first, and not enough. A daemon's record is in its store by default. A failing disk often comes back read-only, and that daemon would then admit no losses. This was found by reading an earlier reproduction. |
| The same, with a second record outside the store. | Chosen. |

The daemon writes both records, and uses a verdict once either has it. At a start it goes by the higher. The one in the store covers a container whose home is not kept, and the other covers a disk that is read-only or missing.
A client that has no record yet reserves a block for each of its three files, so a disk that fills before the first verdict is no obstacle. Later records are written in place, as before.
A relay takes no list of providers by a verdict that its record lacks.

**Cost.** One more small synced write for each verdict and bulletin in a daemon. A daemon that can write neither record takes no jobs or uploads, and learns of no new copies; it serves reads. `client.Options.Unrecorded` and `client.ErrMayGoBack` are gone.

**What remains.** If only one record took a verdict, and that one is lost or unreadable at the next start, the daemon goes by the other. That is the same as deleting the state folder.
