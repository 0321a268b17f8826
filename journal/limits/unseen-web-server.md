# A daemon cannot see a web server that serves its folder for another mesh

**The bug.** Pruning deleted a released copy that such a server served. It was [fixed later](../decisions/uploads-apart.md): the proof below takes for granted that a web server finds the daemon's uploads.

**Claim.** A daemon that ever frees a released copy also frees it in this case.

**Proof.** Take a run in which the daemon deletes a released copy, as it must for a volunteer's space to come back. Add a web server that may read the folder, and a second mesh that lists it. Let the server be stopped or idle while the daemon runs, or read through another machine's mount. It holds no file or lock, and writes nothing. The second mesh sends nothing to the daemon or to its mesh. So the daemon has the same inputs, and deletes the copy.

That leaves asking the operator, or making such a server impossible.

| | |
|---|---|
| ask the operator | Built: `--prune` and `provider prune` say that the folder serves no other mesh. The test says so falsely. |
| close the folder | [Built](../bugs/providers/prune-trusts-open-file.md) for a store that is pruned unasked. No permission keeps out root or the daemon's own user. |
| watch times of access | Many mounts have none, and backups and the daemon's own reads set them. |
| store copies under names that no web server would find | Not built. It cannot cover an existing store, whose layout is promised. |

**An attempt, which was not kept: prune only with `--prune`.** It ends the loss for an operator who gives no flag, on Windows too.

| run | result |
|---|---|
| the known-bug test | The copy was still deleted, since that test asks for pruning. |
| `TestADaemonPrunesUnaskedOnlyAPrivateFolderThatJoinMade` | Failed. |
| `TestADaemonReportsItsTroubleShowsItsPayAndFreesItsSpace`, on real processes | Failed. A volunteer that lowered its offer still used more than that at epoch 99, when the test gave up. |

The last release documents that a folder made by `join` frees its space unasked. Every volunteer would lose that, to protect one who also serves that private folder to another mesh.

**What this does not prove.** On Windows the folder is not closed, and an access list could keep out a server with an account of its own. That was not tried: Wine cannot show that the list keeps others out and lets the service in, and a mistake would fail every Windows volunteer.
