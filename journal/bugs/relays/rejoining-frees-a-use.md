# An invitation of one use admitted two providers

**Found by** an independent test of the operator's tools, by a model. A provider left and joined again with a new invitation. Its first invitation then admitted another machine.

**Cause.** Uses are counted from each provider's record, which names only its latest invitation.

**Fix.** The change that gives a provider another invitation takes one use off the earlier one. The records keep their encoding.

**Cost.** `archive invitations` shows the earlier invitation without that provider, and with one use fewer.

**Test.** `TestJoiningAgainFreesNoUseOfTheFirstInvitation`.
