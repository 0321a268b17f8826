# A provider's tools took what a store states for what it does

**Found by** models that tried faults reported against similar systems, and that used the product as a volunteer would. Amazon's and Google's behaviour was imitated by gateways; no real cloud was reached.

| what showed | cause | fix |
|---|---|---|
| `hash` listed files as empty or cut off, and missed keys inside backups | It read the stated size, and searched only small files. | It hashes through `intake`, and reads a bucket's answer to its end. Earlier progress records count as nothing. |
| `hash` listed 8 archived objects, and missed a replaced one | It trusted the listing's ETag alone. | The stamp has the time too. A known object of any class but the standard one is opened again. |
| 7.0 MB on a disk that offered 4 | The catalog does not count released copies. | The daemon counts its own files, and the archive names the capacity with each upload. |
| Free space overstated 256 times | Linux counts in `f_frsize`. | That is now the unit. |
| "Ready", with no upload or read working | Readiness asked only whether the store was there. | It also asks whether the store can be written, whether failed reads still fail, and whether the daemon can follow the mesh. |
| `check` passed an empty provider that nobody could reach | With no item it sent nothing. | It then asks for `/healthz`, or a stock server for a 404. |
| No upload on a share that refuses `chmod` | Every error counted. | A refusal to widen permissions or to sync a folder is passed over. |
| No upload under Object Lock; no start with keys for one prefix; `place` ended by 3 s of throttling | The client's defaults. | Uploads carry an MD5, the health check lists under the prefix, and throttled requests are repeated. |
| The shipped unit served an empty folder | The manual and the unit named different folders, and a dynamic user can own no folder of the operator's. | Both use `/srv/items` and a fixed user. A test compares them. |

**Options not taken.**

- *The daemon looks its capacity up.* Verdicts do not carry it, and there is no catalog before the founding. A flag alone would protect only those who set it, so the flag is only a second bound.
- *A list of the storage classes that cannot be read.* A restored object keeps its class, and other servers have other names. Putting the class in the stamp would read all data again after each move to a cheaper class.
- *`Accept-Encoding: gzip`,* which makes Google send an object's stored bytes. It also invites any gateway to compress, and the stored bytes are not the file that its owner reads. Such objects are left out, aloud.
- *More tries in the S3 client.* They apply to every failure, so a bucket that is down would hold each read and each start for as long.
- *A test write at each health check.* Under Object Lock each would stay for good. A bucket is probed at the start and after a failed upload, and a folder is asked with `access`.

**Cost.** The first upload of each hour that names a capacity lists the store. Every file that was hashed before is read once more.
`prune` now sets copies aside under `v1/items`, since that may be a mount of its own.
