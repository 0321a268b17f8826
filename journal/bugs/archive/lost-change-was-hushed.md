# One command hid that another's change was lost

**Found** by an independent record of commands under load, by a model. Two ways showed:

- `remove client` was signed and not delivered, and a depositor's change won. A `place` that ran meanwhile, and then `submit` and `recover`, all exited with 0. The client stayed authorized.
- `unpublish` lost its race, and exited with 0 while the folder stayed public, since a second command had taken the notice.

**Cause.** The folder noted only that its head had been displaced. A racing command marked as repeated every rival that forked after it began, whoever had signed it.
An overtaken edit had a note that the first reader deleted, and its own command took "no note" for "it stands".

**Fix.** The [journal of signed changes](../../decisions/journal-of-signed-changes.md). A command marks only its own changes, and looks for its edit's stamp in the history. No reader deletes a notice.

**Cost.** See the decision.

**Tests.** `TestACommandThatRepeatsItsOwnWorkHidesNoOtherCommandsLoss`, `TestAnOvertakenEditDoesNotStandOnceAnotherCommandHasNamedIt` and `TestALostChangeFailsSubmitUntilItIsRepeatedOrGivenUp`.
