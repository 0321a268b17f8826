# Journal: bugs/gateway

<!-- Written by `go test ./journal -update`. -->

- [A gateway served a withdrawn file from its cache, under a name that was left](cache-outlasts-withdrawal.md)
- [The explorer refused an honest mirror whose front page came as a range](front-page-as-range.md)
- [A gateway with a full disk forgot its downloads at a restart](full-disk-joins-versions.md)
- [A gateway let the old roster confirm its last verdict](gateway-asks-the-old-roster.md)
- [The gateway called a withdrawn version "not modified"](gateway-dates.md)
- [`wget` and `rclone` joined two versions of a file](gateway-joins-versions.md)
- [A sync through S3 fetched a replaced file at every run](gateway-listing-date.md)
- [The gateway mistook which download a range continued](gateway-mistakes-readers.md)
- [A browser could not download from the gateway's listing](gateway-sandbox.md)
- [Replaced files were served at one a second](gateway-second-per-file.md)
- [A gateway took one stale auditor's word that its verdict was the latest](gateway-stale-auditor.md)
- [A gateway that started with a slow clock doubted its verdict too late](gateway-starts-with-slow-clock.md)
- [A cut-off gateway listed old names](gateway-trusts-old-verdict.md)
- [After a killed `unpublish`, `published` listed nothing while strangers listed the folder](killed-unpublish-stays-public.md)
- [`ls` joined the pages of two verdicts](listing-joins-verdicts.md)
- [One reader of pieces joined two versions](pieces-join-versions.md)
- [Behind a caching nginx, ranges gave wrong bytes](ranges-behind-nginx.md)
- [`rclone sync` deleted files when the gateway was in doubt](rclone-deletes-in-doubt.md)
- [rclone saved a listing in place of a folder](rclone-saves-listing.md)
- [A gateway that is down cannot keep rclone from deleting](rclone-without-answer.md)
- [Readers starved each other behind relays, and got 503](readers-starved-behind-relays.md)
- [Common tools hung, deleted files or kept wrong ones](readers-tools.md)
- [Anyone could learn the length of the file that had replaced a hashed one](replaced-file-length.md)
- [A gateway cannot recognize the resumption of a download that it never saw](resume-elsewhere.md)
- [A small file could be resumed into its replacement](small-file-resumed.md)
