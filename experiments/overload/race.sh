#!/bin/bash
# Runs pause.yaml once, with its providers on one core, and stops them for a while.
#
#     race.sh MESHLAB OUT PORT PROVIDERS_CORE OTHER_CORES [SECONDS_STOPPED]
#
# Run two builds at the same time on different cores and ports, and swap them between runs.
set -eu
meshlab=$1 out=$2 port=$3 core=$4 others=$5 stopped=${6:-2}
mkdir -p "$out"
taskset -c "$others" "$meshlab" run "${SCENARIO:-$(dirname "$0")/pause.yaml}" --out "$out/run" --port "$port" >"$out/report.txt" 2>&1 &
lab=$!
until farm=$(pgrep -P $lab -f "process farm"); do sleep 0.2; kill -0 $lab; done
taskset -a -p -c "$core" "$farm" >/dev/null
ticks() { awk '{print $14 + $15}' "/proc/$farm/stat"; }
watch() { # prints how busy the providers are, in %, for each 5 s
	for _ in $(seq "$1"); do before=$(ticks); sleep 5; printf '%d ' $((($(ticks) - before) / 5)); done
}
sleep 25
watch 2
kill -STOP "$farm"; sleep "$stopped"; kill -CONT "$farm"
printf '| '
watch 18
echo
wait $lab || true
grep -E '^(epoch|[0-9]+ )' "$out/report.txt"
