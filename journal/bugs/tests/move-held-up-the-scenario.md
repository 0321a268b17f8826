# A waiting move held up the rest of a scenario

**Found by** a run of `history/scenarios/machines.yaml` on one machine, by a model.

**How it showed.** Epoch 14 became final 86 s after its cutoff, 52 s after a quorum was sound again, which broke `final-with-quorum`.
The auditors then made twelve verdicts in about six seconds. Seven were too short of processor time to audit as well, which broke `auditing-goes-on`.

**Cause.** It was in the laboratory, whose operator ran the archive's commands one after another. Two documented changes to the product are younger than the scenario:

- `archive move` waits for verdicts that verify the new holders.
- Auditors that all restart, and find no quorum until their last verdict is over two epochs overdue, wait for the archive's word.

The move of epoch 9 waited for verdicts, and the verdicts waited for a `submit` that came after the move. That lasted until the move gave up, at cutoff 24.
Five changes that were due in epochs 12 to 24 were then signed within four seconds, so the scenario no longer tested a change during a split.
In `changes.yaml`, two commands came two epochs late and missed their power cut, and the run passed.

**Fix.** A move runs beside the later commands, which begin when the scenario says. No scenario and no rule changed. The record also keeps a command's whole output, since its first 600 bytes held only progress lines.
Epoch 14 is now final 1.4 s after the split ends.

| not done | why |
|---|---|
| Let a verdict that was recent at the start stay so. | Rolled-back auditors that started in time could meet a month later, and sign second roots. |
| Have the operator submit all the time. | That would hide auditors that wait for the word without need. |
| Add `--no-wait` to the scenarios. | It changes what they do. |

**Cost.** None to the product. A real operator in this state must also run `archive submit`, or keep `repair --follow` running: neither a waiting `move` nor the delivery of a change gave the word.

**Test.** `TestAMoveThatAwaitsVerdictsDelaysNoLaterAct`, which fails if the steps run one after another.
