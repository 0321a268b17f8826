#!/usr/bin/env bash
# Usage: test-units.sh [FLAGS OF go test]
#
# Runs the tests that need no build tag. Tests in virtual time cannot run in
# parallel within a process, so each slow package is split over several processes.
set -euo pipefail
cd "$(dirname "$0")/.."

slow=(./internal/auditor ./internal/challenge/audit ./client)
cores=$(nproc 2>/dev/null || sysctl -n hw.ncpu)
parts=$((cores > 10 ? 6 : (cores + 1) / 2))

# Prints a pattern for -run that matches one part of a package's tests.
pattern() {
	local package=$1 part=$2
	grep -Eho '^func (Test|Fuzz|Example)[^(]*' "$package"/*_test.go |
		awk -v part="$part" -v parts=$parts 'NR % parts == part { names = names "|" $2 } END { print "^(" names ")$" }'
}

# Compile once. Otherwise every process would compile the same packages.
go test "$@" -run '^$' "${slow[@]}" >&2

running=()
for package in "${slow[@]}"; do
	for ((part = 0; part < parts; part++)); do
		go test "$@" -timeout 40m -run "$(pattern "$package" $part)" "$package" &
		running+=($!)
	done
done

status=0
others=$(go list ./... | grep -Fvx "$(go list "${slow[@]}")")
go test "$@" -timeout 40m $others || status=1
for process in "${running[@]}"; do
	wait "$process" || status=1
done
exit $status
