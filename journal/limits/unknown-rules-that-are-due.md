# Auditors that go back to an older program hold up a call-off

A value adopts only a change that a quorum of seals reach by number. A released program names no change at or past due rules that it lacks.
If more than `f` auditors run one, every quorum has such a seal. They also check each value by that rule, and no certificate can be made without them.
So nothing that a newer program does can get the call-off adopted. The code that would have to change is the one that they went back to.

For rules after this release, its seals could pass over them. A seal that names the call-off also reaches the unknown rules, and is safe only if no honest auditor names those.
With up to `2f` auditors saying that they lack them, `f` may be liars that tell the others the opposite. The rules would then be adopted without an honest quorum that knows them, which stops verdicts and not only changes.
With more than `2f` it would be safe. That was not built, and nor was a seal that lists what it passes over, which is a new signed format.

**Test.** `TestKnownBugUnknownRulesThatAreDueHoldUpTheirCallOff`. See also [the check at signing](../decisions/rules-need-a-quorum.md).

## An attempt: a rival in place of the rules

A call-off need not follow the rules in their chain. We made newer auditors accept a change that replaces a pending raise, and ran four whole auditors in virtual time. The older program was this one with its newest rules hidden.

| case | result |
|---|---|
| two of four lack the rules | The older two gave up their chain, and the rival was adopted. |
| three of four lack them | Nothing was adopted in 12 epochs, and the newer one was back on the old chain. |
| none lacks them, and a stale folder of the archive sends its own next change | It was adopted. A scheduled raise, and the change after it that all four had accepted, were lost. |

So it helps only while more than `f` auditors are newer. And an auditor cannot tell a call-off from a stale folder's change, which today is refused: that needs a mark in the signed change, whose format is frozen.
The archive would also have to sign all later changes again, which we did not build. It was dropped, since it trades a delay for lost changes.
