# Journal: bugs/private

<!-- Written by `go test ./journal -update`. -->

- [Private deposits and restores differed from public ones](deposit-and-restore.md)
- [Encrypting again unpublished an ended embargo for good](encrypting-again-unpublished.md)
- [A private import was signed again though members could not read it](import-signed-again-though-unreadable.md)
- [A lost index rolled members back in silence](lost-index-rolled-members-back.md)
- [A member's `ls` and `restore` mixed two verdicts](member-mixed-two-verdicts.md)
- [An interrupted import in the clear was signed if its folder had been moved](moved-folder-draft-was-signed.md)
- [One unreadable private folder stopped a member's gateway](one-index-blocked-the-gateway.md)
- [A private folder went out in the clear in four ways](private-folder-passed-the-guard.md)
- [A private import succeeded while the folder's plain files waited for `place`](private-import-over-waiting-plain-files.md)
- [A private path gave other bytes](private-path-gave-other-bytes.md)
- [A public folder that is mounted inside a private one was left out](public-folder-mounted-in-private.md)
- [Published and private paths were mixed](published-and-private-paths-mixed.md)
