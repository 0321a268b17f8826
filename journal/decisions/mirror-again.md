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

## Results

`go test -tags e2e ./bench -run MirrorAndRewards -large -v`, with 40,000 providers and 12 million items, on loopback and 32 idle cores.
Each cell has the medians of three runs, made in turn.

| seconds | `840c2e0` | after |
|---|---|---|
| `mirror`, the first time | 27.3, 16.0, 16.6 | 20.1, 22.6, 19.6 |
| `mirror` again, with one new verdict | 20.7, 20.8, 21.7 | 0.33, 0.32, 0.32 |
| `rewards`, 24 epochs | 2.23, 2.47, 2.31 | 0.68, 0.67, 0.80 |

A month of `rewards` would take 20 to 24 s (calculated), against a target of 20. It still downloads every table whole, and takes a fifth more processor time.
Only a smaller table can cut that.
