#!/usr/bin/env bash
# Made the archives beside it: every folder of a small mesh that a released program ran, and was killed in mid-epoch.
# For a later release, add an archive beside it:  record.sh PROGRAM NAME.tar.gz
set -euo pipefail
program=$(realpath "$1") archive=$(realpath "$2") job=$(realpath "$(dirname "$0")/../../../internal/format/job/wordcount.wasm")
scratch=$(mktemp -d)
trap 'for pid in $(jobs -p); do kill -9 "$pid" || true; done; rm -rf "$scratch"' EXIT
log=$scratch/log
mkdir "$scratch/mesh"
cd "$scratch/mesh"
export AUDITMESH_ALLOW=127.0.0.0/8 AUDITMESH_STATE=state
am() { "$program" "$@"; }
until_epoch() { until am show totals --epoch "$1" >>"$log" 2>&1; do sleep 0.2; done; }
host=127.55.149

for i in 0 1 2 3 4; do am keys auditor --name a$i --out a$i --peer $host.1$i:28400 --url http://$host.1$i:28401; done
for i in 0 1 2 3; do am keys provider --name p$i --out p$i --url http://$host.2$i:28500 --runs-jobs; done
am keys client --name client
am archive init a[0-3].json p?.json client.json
mkdir -p files/deep own said
pwd >said/folder
for i in 0 1 2 3 4 5; do seq "$i" $((1500 * i + 200)) >files/$i.txt; done
seq 9000 >"files/deep/ü b.txt" && seq 7 7000 >own/kept.txt
am provider hash own --dir p3 --name p3 --inventory p3.csv
am archive inventory p3.csv
am archive found --name release --test --epoch 5s --start 3s --param min_runs=16
cp archive/genesis.json .
for i in 0 1 2 3 4; do "$program" auditor --genesis genesis.json --key a$i.key --data-dir a$i --peer-listen $host.1$i:28400 --listen $host.1$i:28401 2>>"$log" & done
for i in 0 1 2 3; do "$program" provider serve --dir p$i --key p$i.key --genesis genesis.json --jobs 1 --listen $host.2$i:28500 2>>"$log" & done
sleep 1
am archive submit
am archive import files
am archive place --copies 3
am archive add a4.json

until_epoch 3
lost=$(find p0/v1/items -type f | sort | head -1)
rm "$lost" && basename "$lost" >said/lost
am job run "$job" "$(basename "$lost")"
until_epoch 7
am show provider p0 --evidence said/evidence.json
am mirror mirror
am rewards --budget 700.00 --from 1 --to 7 --csv >said/rewards.csv
am archive export >said/export.csv
am archive files --json >said/files.json
am verdict --json >said/verdict.json
sleep 1.5
date +%s >said/stopped
kill -9 $(jobs -p) && wait || true
rm -rf mirror/explorer
tar --owner=0 --group=0 -czf "$archive" .
