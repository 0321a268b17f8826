# Private deposits and restores differed from public ones

**Found** by independent tests of deposits and of a new user's first days, by models.

| how it showed | cause | fix | test |
|---|---|---|---|
| After its file was dropped, a deposit's correction was refused for good. | A drop cannot edit the folder's own tree, and the test for a free name read only that. | It passes over versions whose items are dropped. | `TestADroppedFileIsNotOfferedAndADepositOfItCanBeCorrected` |
| A member's `restore` offered a withdrawn file under `--deleted`. | It counted a missing item as a deleted file. | It reports the file as dropped or withdrawn. | the same |
| A sparse file of 4 KiB came back with 40 MiB. | Decryption wrote past the writer that leaves holes. | `restore` and `get -o` share that writer. | `TestAPrivateFileKeepsItsHoles` |
