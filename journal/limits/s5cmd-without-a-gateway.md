# No gateway can keep s5cmd from deleting while it is down

`s5cmd sync --delete` takes a listing that fails for an empty bucket. A gateway that runs [makes it wait](../bugs/gateway/readers-tools.md). This is about one that it cannot reach.

**The argument.** In such a run s5cmd gets no byte from the gateway. So what it does depends only on its flags, its own settings and the reader's folder.
A gateway has had a say in none of those but the folder, where it can have put only ordinary files under the names that it listed. We ran s5cmd 2.3.0, the newest at conda-forge, on a folder with one ordinary file, against a port at which nothing had ever listened:

| `--retry-count` | result |
|---|---|
| 0 | It deleted the file at once, and exited with 0. |
| 10, the default | It deleted the file after 90 s, and exited with 0. |
| 1000 | It was still waiting after 4 minutes, when we ended it. The file was there. |

No code of this project ran. So the fix can only be in s5cmd, or in what the reader types.

**What a gateway could still try.**

| | why not |
|---|---|
| Refuse s5cmd's listings always, so that nobody comes to rely on it. | It deletes after a refusal too, and the gateway cannot tell whether `--delete` was given. |
| List a file whose name might make s5cmd's deletion fail. | Not tried. Every reader would get a file that the archive never published, and rightful deletions would fail too. |
| Have systemd hold the port while the gateway restarts. | Not built. The default retries already outlast the unit's restart of 2 s, and it does nothing for a machine or a network that is down. |

`TestKnownBugS5cmdDeletesAllCopiesWhenTheGatewayIsDown` stays, and will tell when a release of s5cmd has mended it.

Checked by an independent review, by a model: the argument holds for a gateway that lists only the archive's files, and the first row repeats; with `--exit-on-error` and a refused port, 60 of 60 runs kept the files, but [that flag has failed](../bugs/gateway/readers-tools.md) after a 503.
