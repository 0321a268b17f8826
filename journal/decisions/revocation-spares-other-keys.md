# A revocation spares the changes that another key has built on

**Problem.** Auditors set aside a revoked key's pending changes and all that followed them. So revoking a departing depositor cancelled the operator's takedown, a member's removal or a deposit of the same hour, each of which had exited with 0.

**Options.** These were reasoned about. Only the last was built.

| option | against |
|---|---|
| Sign the later changes again | Only their own folders can, and a depositor's may be gone. |
| Never set pending changes aside | A thief gives each auditor another one, and splits them for good. |
| Sign the key's removal on top of the pending chain first, and spare what that follows | It adopts all of a thief's pending changes, even if nothing else follows them. It delays the revocation, and a thief who keeps signing wins that race, which brings back the loss. |
| Spare a revoked key's changes if another key's already follows them | Those changes of the thief are adopted, and need `undo`. |

**Choice.** The last, which needs no new message and no other order of steps.

- A seal never names a revoked key's change, and still names a later one of another key.
- Once an auditor has the revocation, it refuses a change that builds directly on a revoked pending one. A busy service therefore saves no more of the thief's changes.
- The revoked changes at the end of the chain are set aside after the next verdict, as before.
- If three verdicts pass over the change that spares them, all are set aside after all. Otherwise a change that is never due, or that too few hold, would keep the root's out for good.

The root's folder does as before: it signs in the place of the thief's change, loses, and signs again after the verdict.

**Cost.** A thief's change that honest work has built on now takes force until `undo` has undone it, as one from the epoch before always did. `keys revoke` names such changes, and does not undo them.
A change that is refused for building on a revoked one fails its command until the root's change has come, which can take an epoch or two.
