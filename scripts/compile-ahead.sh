#!/usr/bin/env bash
# Usage: compile-ahead.sh OS/ARCH...
#
# Fills Go's cache with most of what the suites in e2e compile, so that few compilers run beside their meshes.
# The platforms are those of a release. A compile that is missing here only costs time later.
set -euo pipefail
cd "$(dirname "$0")/.."

compile() {
	go list -deps -export -f '{{""}}' "$@"
}

compile -tags e2e -test ./e2e/...
compile ./cmd/... ./history
GOOS=wasip1 GOARCH=wasm compile ./e2e/testdata/{faulty,gather,tail}
for platform; do
	CGO_ENABLED=0 GOOS=${platform%/*} GOARCH=${platform#*/} compile -trimpath ./cmd/auditmesh
done
CGO_ENABLED=0 compile -test ./internal/job/sandbox
CGO_ENABLED=0 GOARCH=arm64 compile -test ./internal/job/sandbox
# This test starts no mesh, and compiles the program with the changed clock that its suite uses.
go test -count 1 -tags e2e -run '^TestEveryReleasedFlag' ./e2e/upgrade
