# A gateway for HTTP and S3

A researcher needed our program to read anything. A daemon answered `curl` with 405 or with Bao framing, and `rclone` could list nothing.
The Go client already verified bytes, failed over and resolved published names, so the gateway is a server in front of it.

## Choices

**Two ports.** On one port, `GET /films/` is both a browser's request for a page and an unsigned `ListObjects`, and `/healthz` is also a bucket.
Telling them apart by headers is a guess, and a wrong guess gives a sync tool a wrong listing.

**No S3 library.** None was tried. The seven reading calls take about 300 lines, and we need control of which failures become a 404. Conditions and ranges are `http.ServeContent`.
That sends its status before it reads, so the gateway holds the status back until it has the first bytes.

**Paging by key.** The tree of names is already in the byte order of whole paths. Pinning a listing to one version would fail when the archive drops the old packs.
So each page goes by the latest verdict, as in S3. A token carries its epoch, so a gateway that is behind refuses to go on. A marker of `ListObjects` version 1 cannot carry one.

**Names that XML cannot carry.** `encoding/xml` replaces such bytes, which would list a file that does not exist. We send them unchanged, and the client's parser fails.
rclone then asks again with `encoding-type=url`, but only after about 45 s of retries. So the manual sets `list_url_encode`.

**Whole listings over plain HTTP.** A tool that follows links would take a first page for the whole folder. The listing is streamed, and a failure breaks the connection.
That does not make `rclone sync` safe over its `http` backend. Against a mock whose `HEAD` gave 503, rclone 1.60 deleted the local file and exited with 0. The manual says to sync through S3.

## Memory

One download holds up to 40 MiB, so by calculation 200 stalled clients would hold 8 GB. A semaphore would let seven of them block everyone.
Instead a download gets at most a sixth of what is free of 256 MiB, and always 128 KiB. It is dropped if its client stalls for 5 s.
With 200 stalled clients the process peaked at 388 to 452 MB, and another client read at 388 to 587 MB/s.

A dropped download wastes volunteers' bandwidth, so the next must be shorter. We tried two rules, in virtual time, on a 20 MiB file and a client that takes 1 MiB every 10 s:

| length of the next download | asked of providers, after the first 8 MiB |
|---|---|
| what the client read in 2 s, at its last rate | 257% of the file |
| a quarter of what it has read since its last stall | under 125% |

The first was a wrong guess: a socket empties in bursts, so a slow client looks fast most of the time.

## Speed

`go test -tags e2e ./bench -run Gateway -v` ran the mesh, the gateway and the clients on four cores of a machine whose load was about 110.
The first build asked an auditor for a proof on every request by ID, and twice for a cold one. The client now remembers 4,096 proofs, each for one verdict, and gives a size without waiting for a bulletin.
The builds ran alternately, three times each. The table has the time to the first byte at 99%, in ms, for 4,000 items of up to 16 kB.

| | first build | now |
|---|---|---|
| cold, by ID, 1 client | 11.3, 16.6, 17.0 | 8.7, 9.7, 11.2 |
| cold, by path, 1 client | 7.3, 10.1, 12.4 | 9.0, 7.8, 8.2 |
| cold, by path, 8 clients | 15.1, 19.6, 30.1 | 19.8, 14.9, 16.8 |
| hot keys, by ID, 8 clients | 15.9, 15.8, 32.2 | 11.9, 8.0, 5.9 |
| hot keys, by path, 8 clients | 7.6, 7.4, 12.2 | 8.1, 7.5, 3.8 |

Hot keys by ID went from 1,200 to 2,300 requests a second, to 3,200 to 6,000. The remembered proofs alone took 4,700 to 6,100, in one run each at a quieter time. The differences by path are noise.

A cold item of 400 MiB came at a median of 108% of the speed of `get`, in 21 pairs. They ranged from 76% to 128%, and four were under 90%. The time of `get` includes starting its process.
A first measurement said 165%, because `get` wrote to a pipe and the gateway to a socket. Both now write to a socket.
