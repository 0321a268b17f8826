#!/usr/bin/env bash
# Usage: test-units.sh [FLAGS OF go test]
#
# Runs the tests that need no build tag. Tests in virtual time cannot run in
# parallel within a process, so each slow package is split over several processes.
set -euo pipefail
cd "$(dirname "$0")/.."

slow=(internal/auditor internal/archive internal/challenge/audit)
parts=4

# Runs every parts-th test of a package, beginning with the given one.
test_part() {
	local package=./$1 part=$2 names
	shift 2
	names=$(go test "$@" -list . "$package") || { echo "$names"; return 1; }
	names=$(awk -v part="$part" -v parts=$parts '/^(Test|Fuzz|Example)/ && n++ % parts == part' <<<"$names" | paste -sd '|' -)
	go test "$@" -timeout 40m -run "^($names)\$" "$package"
}

running=()
for package in "${slow[@]}"; do
	for ((part = 0; part < parts; part++)); do
		test_part "$package" $part "$@" &
		running+=($!)
	done
done

status=0
others=$(go list ./... | grep -Ev "/($(IFS='|'; echo "${slow[*]}"))\$")
go test "$@" -timeout 40m $others || status=1
for process in "${running[@]}"; do
	wait "$process" || status=1
done
exit $status
