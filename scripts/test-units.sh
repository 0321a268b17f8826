#!/usr/bin/env bash
# Usage: test-units.sh [FLAGS OF go test]
#
# Runs the tests that need no build tag.
set -euo pipefail
cd "$(dirname "$0")/.."

# Tests in virtual time cannot run in parallel within a process. So each slow package is split over
# several processes, about one for each 20 s that its short tests take on a core. The slowest come first.
slow=(
	./internal/challenge/audit:12 ./internal/auditor:8 ./internal/score:5 ./internal/agree/replica:4
	./internal/lab/attacks:3 ./client:3 ./history/check:2 ./internal/lab/auditsim:2
)
# The disk is the subject of these. All others keep their temporary files in memory.
on_disk='/internal/(archive/files|system/.*|provider/(folderstore|hashing))$'
# These are state machines, and simulations in which no two goroutines share one. The race detector would only make them
# several times slower. It still watches the same code in the tests of the programs that run it.
sequential='/(history/check|internal/(agree(/replica|/suspend)?|archive/year|challenge(/rerun|/trial|/link)?|format/intake|job/carry|lab/(attacks|[a-z]*sim)|score(/judge)?))$'
cores=$(nproc 2>/dev/null || sysctl -n hw.ncpu)

# Prints a pattern for -run that matches one part of a package's tests.
pattern() {
	local package=$1 part=$2 parts=$3
	grep -Eho '^func (Test|Fuzz|Example)[^(]*' "$package"/*_test.go |
		awk -v part="$part" -v parts="$parts" 'NR % parts == part { names = names "|" $2 } END { print "^(" names ")$" }'
}

# Runs a command with a file system in memory as its TMPDIR, if this user may mount one.
# The folder's name is fixed, since Go's cache of test results goes by it.
in_memory() {
	if ! unshare --mount true 2>/dev/null; then
		"$@"
		return
	fi
	local folder=${TMPDIR:-/tmp}/memory
	mkdir -p "$folder"
	# shellcheck disable=SC2016
	TMPDIR=$folder unshare --mount sh -c 'mount -t tmpfs tmpfs "$TMPDIR" && exec "$@"' sh "$@"
}

plain=()
for flag; do
	[[ $flag == -race ]] || plain+=("$flag")
done

# Compile once. Otherwise every process would compile the same packages.
compile() {
	go list $(printf '%s\n' "${@:2}" | grep -Ex -e '-race|-trimpath') -deps -test -export -f '{{""}}' $1
}
compile "$(go list ./... | grep -E "$sequential")" "${plain[@]}"
compile "$(go list ./... | grep -Ev "$sequential")" "$@"

running=()
for entry in "${slow[@]}"; do
	package=${entry%:*} parts=${entry#*:}
	parts=$(((parts * cores + 31) / 32))
	flags=("$@")
	if [[ $package =~ $sequential ]]; then
		flags=("${plain[@]}")
	fi
	for ((part = 0; part < parts; part++)); do
		in_memory go test "${flags[@]}" -timeout 40m -run "$(pattern "$package" $part $parts)" "$package" &
		running+=($!)
	done
done

others=$(go list ./... | grep -Fvx "$(go list "${slow[@]%:*}")")
go test "$@" -timeout 40m $(grep -E "$on_disk" <<<"$others") &
running+=($!)
in_memory go test "${plain[@]}" -timeout 40m $(grep -E "$sequential" <<<"$others") &
running+=($!)
status=0
in_memory go test "$@" -timeout 40m $(grep -Ev "$on_disk|$sequential" <<<"$others") || status=1
for process in "${running[@]}"; do
	wait "$process" || status=1
done
exit $status
