# A deposit is checked whole, and the report says only what was seen

**Problem.** A preservation audit asks for a check of the depositor's checksums at ingest, for whole-file checks with a log, and for who did what. The archive kept only BLAKE3, and a name was the path on the depositor's machine.

## Ingest

The checksums are computed in the same pass as the item's ID, so they are of the same bytes. On 4 files of 200 MiB that took 0.68 s against 0.60 s without, as the middle of three runs on four cores. A separate pass would read everything twice, and could check other bytes than it stores.

Elsewhere one bad file never stops the others. Here it stops all, since half a bag under the bag's name is a false name. A file with no checksum stops it too: otherwise a manifest that was cut short would pass.

The readers were run on 114 variants of six sample files, as editors and spreadsheets save them. None was misread. One ordinary form was refused, a bag's manifest with blanks at the ends of its lines, and is now taken.

## The last whole check

| source | why not |
|---|---|
| The auditors' reads | They are samples. |
| A daemon's monthly scrub | The archive cannot see it, and it is the provider's own word. |
| The check at upload | The catalog has no time for it, and it says nothing of today. |
| **The archive's own read, on request** | Chosen. It costs a download of each copy. The column stays empty until then. |

The log is local. As records, 12 million checks four times a year would be more than all other changes together, and auditors keep changes for good.

At first a check read every listed copy. A damaged one stays listed for days after it is replaced, so the file went on failing. A copy that is known to be lost now fails a check only while the others are too few.

## Who made a snapshot

A field in the snapshot would say whatever a stolen key liked. So the field only says after which change to look, and the key is that of the change which carries the snapshot.
