#!/usr/bin/env bash
# reads.sh [FLAGS...]: times whole 'get' and 'job run' commands against 300 auditors' addresses, with round trips of 100 ms.
# The flags are those of far_*_test.go and reads_test.go, and -program. It needs root, and works in a network namespace of its own.
set -euo pipefail
cd "$(dirname "$0")"
built=$(mktemp -d)
trap 'rm -r "$built"' EXIT
go test -trimpath -tags e2e -c -o "$built/bench" .
go build -trimpath -o "$built/auditmesh" ../cmd/auditmesh
unshare --net sh -c 'ip link set lo up && exec "$@"' reads \
	"$built/bench" -test.run TestSmallReads -test.timeout 0 -program "$built/auditmesh" -far "$@"
