# The port to Windows

Most home volunteers run Windows, and the program did not compile for it: 109 type errors. Those were the small part.
Much code compiled and would have been wrong. Everything below was run under Wine 8 only; [docs/windows.md](../../docs/guides/windows.md) lists what that cannot show.

## What compiled and was wrong

| code | on Windows | now |
|---|---|---|
| `errors.Is(err, syscall.ENOSPC)` and its kind | always false, since Go makes those numbers up | `oserr.Is` |
| renaming a scratch file that is still open | fails, since package `os` does not share the right to delete | `osfile` opens every file with that right |
| `flock` on a folder, or on a file of results | the first fails; the second stops the holder's own writes | a `.lock` file, and a lock on a byte far past the end |
| loops that climb to `/` | never end, and a root can be missing | `osfile.IsRoot` |
| mode 0600 | ignored | an access list that inherits nothing |
| `filepath.Dir` on an archive's paths | turns `/` into `\` | package `path` |

## Decisions

**Small packages that copy `os`, and no file-system interface.** Call sites change by one word, and on Unix each function is the old call. The read path on Linux is unchanged.

**Links are small files.** The first version used symbolic links. Windows gives those only to administrators, and Wine 8 reports success and makes none,
so over 20 of the daemon's tests could not run. Marking a link by a file attribute, as Cygwin does, was rejected: a copy that drops attributes would turn each link into a damaged item.
A link now holds its own name, which is the item's hash. No upload can hold its own hash, so no mark is needed. The cost is a sync for each link, and a second open for items of up to 4 KiB.

**Removing renames the file first.** The catalog maps its files, and deletes old ones while they are mapped. Under Wine the delete succeeded and the name stayed,
so the store took deleted versions for committed ones. Renaming only after a failed delete did not help, since the delete did not fail.

**Replacing never moves the old file aside.** That would work on every file system, but for a moment the copy would be missing, and a missing copy can be admitted as lost.
`Rename` asks NTFS to replace an open file, and otherwise waits up to 3 s and fails. This showed that a read held a damaged tree file open while it waited for the new one. It now closes it first.

**A folder's stamp is its volume's serial number and its index.** The time of creation was in it at first. Wine reports the time of modification there, which failed four tests,
and NTFS gives a new folder a new index anyway.

**The service uses `x/sys/windows/svc`.** kardianos/service was not tried: it sets no permissions and no firewall rule, which is most of the work, and `deploy/` has stricter units for systemd.
The service runs as Local Service, since it takes requests from strangers. It runs a copy in Program Files, since that account cannot read a user's downloads.

**A test of pruning said that no copy was left,** in 2 of 9 runs under Wine. A second later the copy was served, so nothing had been deleted. The likely cause is the daemon's own health check, which
comes every 5 s and can hold the lock while the test looks. On Linux the test is over too soon to meet it often. The test now waits for the lock.

## Gaps in Wine 8

- It lacks `bcryptprimitives.dll`, so the tests build one.
- `os.RemoveAll` fails, and with it `t.TempDir`. The unit tests switch on Go's own fallback through `-overlay`. The program in the mesh test is built unchanged.
- Go cannot open a UDP socket, a read after a reset gives EOF, and services start only from the second boot.
