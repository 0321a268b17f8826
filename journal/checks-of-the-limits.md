# Which arguments for a limit hold

Each `limit-` entry argues that a bug cannot be fixed. Independent testers, which are models, read these. Every one of the bugs stays in the known issues.

| entry | judgement |
|---|---|
| [splits and the dead](limit-splits-and-the-dead.md) | Proved. The third row holds for network faults only, not for restarts. |
| [slander and shutting out](limit-slander-and-shutting-out.md) | Proved for shutting out `f` auditors, and for many names. For providers that drop 2 to 5% it holds only with today's number of reads. |
| [relays](limit-relays-fail-a-provider.md), [floods of short reads](limit-floods-of-short-reads.md) | Proved, given the cap on load and challenges that look like reads. |
| [own trouble](limit-own-trouble.md) | Proved for the first two rows, and the third for routes. The others rest on choices or assumptions. |
| [votes under the cap](limit-votes-under-the-cap.md) | Proved for large losses. Not for repairs, which the archive's word can clear. |
| [a flood of reports](limit-flood-of-reports.md) | Proved for reports without keys. Clients that have keys could sign theirs. |
| [clocks ahead from the start](limit-clocks-ahead-from-the-start.md) | Proved for a reboot. Not for a restart of the process, which the machine's uptime outlasts. |
| [trials](limit-trials.md), [unwritable state](limit-unwritable-state.md) | Not checked. |
| [a job too slow to judge](limit-job-too-slow-to-judge.md) | Not proved. Counting steps would fix it. |
| [a late record](limit-record-outlasts-paid-list.md), [first false claims](limit-first-false-claims.md) | Some bound is needed, but not today's. |
| [unread copies](limit-unread-copies.md), [unread damage](limit-unread-damage.md) | Not proved. Unread bytes cannot be known, but they could be read. |
| [retired keys](limit-retired-keys.md) | Proved only for today's inputs. Checkpoints, and keeping all heads, would help. |
| [resuming elsewhere](limit-resume-elsewhere.md) | Proved, for a gateway that never saw the start. |
| [rclone without an answer](limit-rclone-without-answer.md) | Not proved. Against a mock, a listing with a subfolder made rclone keep its files. |
