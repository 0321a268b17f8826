# Settings that were read in another way than they were meant

**Found by** a model that tried faults reported against similar programs.

| given | was read as | now |
|---|---|---|
| `--keep 1m` | a minute, where backup programs read a month. A mirror deleted its history with no word. | refused; `mirror` also says how many verdicts it deleted |
| a config file with a second `---` | only its first part | every part counts, and a setting that is given twice is refused |
| `--capacity 20Mb` | 20 megabytes | refused, since a small b means bits |

**Cause.** Each value went to a library's parser, which chose one of two readings.

**Options for `--keep`.** Refusing everything under a day would also refuse `12h` on a full disk, and the seconds that test meshes use. Reading `m` as months would change old command lines in silence.
Only an `m` with no hours before it or seconds after it has two readings, so only that is refused. At first it was refused everywhere, which stopped a test mesh that kept five minutes of one-second epochs. Nobody keeps months of those.

**Tests.** `internal/cli/settings_test.go`.
