# A held input that was lost and dropped held all later job pay

**Found by** an independent test of pay, by a model. **Fixed** in rules 6.

**How it showed.** A crash cost a provider a held job's only input, and the archive dropped the item while the provider was off. Eleven epochs after its return, 24 new and right jobs were held too.

**Cause.** Such a hold ended only if a verdict had marked the copy lost before the drop. No copy of a dropped item can be marked.

**Fix.** If the archive lists no holder, and the provider refuses the input as missing or damaged, auditors claim the job unserved once more. More than `f` such votes end the hold and forfeit its pay.
The votes set the bit that means silence for a copy, so no format changed. Silence, slowness and an unmounted disk end no hold.

| option not taken, by argument | why |
|---|---|
| End the hold after some epochs | A slow line looks the same, and has earned its pay. |
| A new kind of claim | Released clients read input sets, and would refuse it. |
| Believe no refusal that came through relays | A relayed provider's hold would never end. |

**Cost.** A provider that deletes a dropped input can no longer save its held pay by putting the file back later.

**Tests.** `TestAHoldEndsOnceItsInputIsLostAndDroppedAndLaterJobsArePaid`, `TestAHoldEndsOnceItsDroppedInputIsMissingByMoreThanFVotesUnderRules6` and `TestAnInputIsGoneOnlyIfItsJobsProviderSaysSo`.
