# Writing stripes

**Problem.** A daemon takes an upload only under its ID, and a shard's ID is known only once the whole stripe is encoded. A stripe has up to 8 GiB from thousands of files, and goes to 80 home lines, of which some will fail. It must not be listed unless it can be read.

## Where the shards wait

| design | disk for each byte | trouble |
|---|---|---|
| **Copy the items to one temporary file, and encode that into a second** | 3.5 | about half of the processor time |
| Encode straight from the files into one | 2.5 | The table of contents comes first, so one changed file spoils the stripe, and a conversion would download everything again. |
| Encode twice, and upload from the second pass | none | All 80 uploads go at the pace of the slowest, and each failure reads the files again. |
| Compute each shard alone from the first file | 1 | It reads the payload 48 times. |

Only the first was built. The others were ruled out by these arguments, and were not measured.

**A miss.** Import and place together do 97 to 104 MB/s a core, against an aim of 400. The profile of `place` for 640 MB had 0.8 s of hashing, 0.65 s of coding, about 0.9 s in sockets and about 2.8 s in the temporary files. The third design would reach about 180 MB/s by calculation, so none meets the aim while every stripe is read back. One core still fills 2 Gbit/s.

| change, alone | seconds of processor time for 640 MB, two runs each |
|---|---|
| Find all signatures of the search for keys in one pass | import: 1.59 and 1.83, then 0.68 and 0.87 |
| Hash each item while it is copied, and not afterwards | place: 5.52 and 5.80, then 4.74 and 5.34 |

The first was a surprise. A dozen calls of `bytes.Index` each stopped at every occurrence of their first byte, and together cost seven times as much as BLAKE3.

## Encoding without the copy

A second profile of `place`, for 640 MB of 32-of-80, had 4.8 s: 1.4 s writing temporary files, 0.85 s hashing, 0.7 s coding, 0.65 s reading temporary files, and 0.6 s in sockets. The suspect had been repeated hashing, but each of the four passes checks something else: the file, the shards, what came back, and the items in that.
And most of the wall time had one core at work, which read, coded, hashed and wrote in turn.

So the second design above was built after all, with the first as its fallback. A batch of a few files is encoded as it is read, and copied first only if that fails. Many small files are always copied, 128 at once. A huge item needs no copy, since each of its stripes can begin again alone.

| change | `place`: wall; processor time, three runs in turn |
|---|---|
| before | 4.2 to 4.6 s; 5.7 to 5.8 s |
| Cells 320 bytes further apart, so that they do not share a cache set. The encoder alone went from 520 to 550 MB/s. | 4.0 to 4.7 s; 5.5 to 5.8 s |
| That, no copy, three rows under way at once, and a file for each shard. These three were not timed apart. | 2.5 to 3.9 s; 4.5 to 5.3 s |
| Lost: also sending uploads in pieces of 128 KiB, and not 32 | 2.5 to 3.0 s; 4.6 to 5.1 s, which is within the noise |

With 4-of-8, import and place took 1.9 to 2.3 s, against 2.8 to 3.5 s before and 1.9 to 2.2 s for two copies in SeaweedFS, four runs each in turn. Five minutes earlier, three runs had taken 3.2 to 3.9 s; the machine's load swung between 170 and 300.

**Still a miss.** That is about 120 MB/s a core. Import, hashing, coding, sockets and one read of the files take 3.5 s for 640 MB, so this machine's limit is about 180 MB/s with no temporary file at all. 400 would need less work for each byte: no read-back, and a code with less parity.

## Another folder's stripe

`place` used to leave a file to any layout that gave it once. A thief with a depositor's key and the file's bytes could so have it confirmed in a stripe of 2-of-3, or one with K holders, or wrong parity.

| design | cost for each such file |
|---|---|
| Always write an own stripe | an upload, and later a read of a whole stripe to choose between the two |
| Read the whole stripe and encode it again | 8 GiB, even for a licence text |
| **Check the code and the holders, and compare the file's rows in all shards** | 2.5 times its rows; neighbours share them |

That also showed that ranking codes by their spare shards put 200-of-256 above 32-of-80, so repacking would have kept the thief's. Nothing shows whether the holders are the thief's own.

## Crashes

The same items give the same shards, so a note of the holders is all that a second run needs. There is no code for resuming: the run encodes again, asks each noted holder for the end of its shard, and uploads what is missing. After 40 runs were killed within half a second each, the last one sent 45 to 78 MiB of about 300.
The note also serves as a source. If another folder's change wins after the user has deleted the files, the items are read from the unlisted stripe.

A first design locked each note. It was dropped: a paused command would have blocked the next, and two that write the same stripe only waste uploads.

A daemon never deletes a file that the catalog has not heard of, since an offline key may still list it. So the shards of a stripe that is given up are listed and then dropped. A depositor may not drop, and records them for a key that may. That key drops only what has no name, holder or layout.

## Freeing room

No record says that one stripe replaces another. Stripes have a total order, each item's best layout follows from it, and a stripe that is nobody's best is retired. So a crash, a second service and an undo need no cases of their own.

A depositor can list a false layout, or true data shards with wrong parity. Before anything is released, the stripe is therefore read again and encoded again, though this archive has usually read it back a day earlier. That is a third download for each converted byte.

Short stripes are joined only if that adds half to the longest. Otherwise a small daily deposit would rewrite the same 2 GiB every day.

## What went wrong

- `place` took any layout for proof that a file was stored. It exited with 0 for a new deposit whose bytes lay only in a lost stripe. Such items now get a new stripe, moved by one cell so that it has another ID. `place` reads the state of every stripe for this, about 44 s at 2 PB by calculation.
- With two depositors, one caught up with the other's import before it had fetched the names. It found no path, so no code, and then made four whole copies. Only real processes showed that.
- The first check of an old stripe's table passed over huge items and believed other layouts, so a stolen service key could have had the main key drop an item's only shards.
- Of 22 guards that were removed one at a time, five broke no test. Four have tests now, and the fifth only repeats what the order of stripes ensures.
