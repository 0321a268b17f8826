# Running a mirror again

Each run of `mirror` read every kept file and rebuilt the catalog, to find damage. That took 26 s and wrote 3.2 GB at 12 million items,
however little was new.

| option | why not |
|---|---|
| check only with a flag | a script that follows the released manual would stop mending its mirror |
| check 16 files a run, as `--follow` does | a file that somebody deleted or cut would stay so for days |
| a stamp for each file | more state, for the same result in the usual case |

A run now ends by storing one hash of the names and stamps of all its files. The next run reads everything only if that hash differs, or
after six days. So any write, deletion or restore is mended at once, as before, and only rot that leaves no trace waits.

`rewards` fetched and checked one table at a time. It now has six under way, and adds them up in order.
