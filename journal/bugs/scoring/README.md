# Journal: bugs/scoring

<!-- Written by `go test ./journal -update`. -->

- [A dead provider was spared after an epoch with no reported pass](away-with-no-reported-pass.md)
- [A draft read a rival's files for a change that came back](change-back-after-rival.md)
- [Liars could delay the flag for a large loss by crowding its votes](crowded-large-loss.md)
- [A provider that died just after a break was paid in full](dead-paid-after-break.md)
- [A dead provider was only disputed after a split](dead-provider-only-disputed.md)
- [A dead provider was only disputed while most runs were unasked](dead-spared.md)
- [`explain` and the explorer gave a false reason for a dispute](disputed-false-reason.md)
- [Emptying a provider cleared its failure](emptied-excused.md)
- [`rewards` said that nobody earned pay that was only held](held-pay-called-unearned.md)
- [One provider's large loss got the others' outages paid](large-loss-pays-the-dead.md)
- [Retiring a provider took the pay of its last epoch](last-epoch-unpaid.md)
- [Providers that returned from a break later than others failed, undisputed](late-return.md)
- [A provider that was retired in a split lost its held pay](leaver-loses-held-pay.md)
- [A provider that left or joined lost the unseen epochs that it had served](leaver-loses-unseen-slots.md)
- [A sound leaver lost held pay across an epoch with too few reports](leaver-unheard-epoch.md)
- [One liar picked the plan while the honest auditors were down](liar-picks-plan.md)
- [Missing auditors failed providers that drop a few requests](missing-auditors-fail-providers.md)
- [A provider that came back was paid by the score of its outage](old-outage-sets-pay.md)
- [The last release's `rewards` underpaid a leaver under rules 6](old-rewards-underpay-leaver.md)
- [New copies were paid for in place of lost ones](paid-for-lost.md)
- [A new payee got the pay of the present epoch](payee-skips-the-wait.md)
- [A lead that `rewards` silently drops held pay whose verdicts have expired](rewards-after-keep.md)
- [Liars cancelled a sound provider's pay by not reporting on it](silent-liars-cancel-pay.md)
- [A skip ran out while the auditors had an outage](skips-ran-out-in-outages.md)
- [A split failed sound providers that more than `f` auditors still had](split-fails-small-side.md)
- [Statements of unserved copies filled every auditor's memory](statements-fill-memory.md)
- [Wrong answers that no rule can wholly put right](two-worlds.md)
- [The first import after an upgrade took another share for the imported one](wrong-share-after-upgrade.md)
