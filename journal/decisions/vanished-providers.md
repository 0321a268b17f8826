# Retiring providers that vanish, and moving the reception

Both still took a person. A provider that vanished kept its place in the limits for its payee and network. A reception that moved could be reached by no earlier provider.

## Whom to retire

Only the last option was built.

| rule | why not |
|---|---|
| it has failed for 21 days | A row stops counting failures once it holds nothing, and one that vanishes before its first copy never fails. |
| retire for good | One that is back after 22 days would need a new invitation, which is a step by a person. |
| it holds nothing, has made no request for the longest absence, and does not answer a dial-back | chosen |

One silent dial-back proves little. That is acceptable because a mistake costs one request: the daemon sees itself retired, asks for its address again, and is listed within the limits. `archive retire` takes that right away.

## How a daemon learns the reception's URL

A signed notice at the old reception would not reach a daemon that is off meanwhile, and would not help if the old name is lost. The policy is in the catalog already, but a setting's ID is its content, so it cannot be asked for by ID.
In a crit-bit tree a proof of absence ends at a leaf with the longest common prefix. So asking for a piece's prefix gives the piece, with no new format and no change at auditors. That is three or four small proofs for each verdict.

**Left open.** A provider that returns gets copies only from repairs and new items, and no first 16.

[bug-planner-waits.md](../bugs/archive/planner-waits.md) has the later work on what was left open.
