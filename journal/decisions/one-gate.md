# One gate for what leaves the machine

**Problem.** An import's walk asked about private folders, and searched for keys. Old drafts, a job's module and a job's files each skipped one check or both, and tests made all of them leak.

**Decision.** Two packages decide, and each way out calls both. `archive/guard` knows private folders, and `format/intake` knows secrets. They stay two, since the client library searches but may not import the archive.

| question | chosen | not chosen, and why |
|---|---|---|
| an unsigned draft with a private file | Give it up, with a warning. No command has confirmed it. | Refusing to sign stops each nightly import until a person drops the folder. Deleting it when the mark is written misses a mark from another machine. |
| bind mounts | Follow the list of mounts, which needs only strings until a walk meets one. | A mark for every inner folder would be large, and stale after each `mkdir`. |
| packing that cannot be read | Refuse it unless told otherwise. Bytes that the catalog lists pass, so the flag is needed once. | Decoders for RAR and PPMd would be large, and the next format would still pass. |
| short signatures | They count only where a file begins. | Four bytes occur by chance in every 4 GB. |
| compressed data that is no container | Still only its first 256 KiB. | Unpacking it all would cost an import of such data most of its speed, and refusing it would refuse every `.csv.gz`. It was [changed later](searching-compressed-data.md). |
