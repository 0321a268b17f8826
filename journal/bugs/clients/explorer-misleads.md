# The explorer misled, or stuck

**Found** by an independent test of the page in Chromium, by a model.

| showed | cause | fix |
|---|---|---|
| With slow proofs, one epoch's figures stood under the next one's number. | Old results were only dimmed. | They are hidden until the new ones are checked. |
| Auditors with 10 of 10 slots were "absent", also in `show auditors`. | A verdict has one word for missing slots and missing challenges. | With every slot, the text is "few challenges". JSON is unchanged. |
| The overview said "1 copy is lost" while a whole provider was empty. | Copies at failed providers are not findings. | It also counts all that do not pass. |
| If `localStorage` threw, the page stayed at "Checking…". | The exception ended the drawing. | It warns, and keeps a pin in the address. |
| One HTML answer with status 200 left "Verification failed". | It was taken for a false file, and those are not asked for again. | A web page counts as no answer. |

A wiped provider also looked like a dead one: see [wiped-called-outage](../auditing/wiped-called-outage.md).

**Cost.** Figures blink at each new verdict.

**Tests.** The last five in `mishaps.test.ts`, and `TestAnAuditorThatReportedEverySlotIsNotCalledAbsent`.
