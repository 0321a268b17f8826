# What a challenge costs the daemon

The target is 30 µs of processor for a cached chunk of a 160 MB item, and 2 reads of 24 KiB for a cold one.
`go test -bench . ./daemoncost` in `experiments/` times the parts, and `go test -tags e2e ./bench -run Daemon -large -v` the whole.
