#!/usr/bin/env bash
# stripes.sh READS SEED: times reads of a stripe from 80 homes, whose uplinks of 2 to 20 Mbit/s tc shapes.
# It needs root, and works in a network namespace of its own.
set -euo pipefail
reads=${1:-20} seed=${2:-1}
cd "$(dirname "$0")"
if [ -z "${STRIPES_BUILT:-}" ]; then
	STRIPES_BUILT=$(mktemp -d)
	trap 'rm -r "$STRIPES_BUILT"' EXIT
	go test -trimpath -tags e2e -c -o "$STRIPES_BUILT/bench" .
	STRIPES_BUILT=$STRIPES_BUILT unshare --net ./stripes.sh "$reads" "$seed"
	exit
fi

ip link set lo up mtu 1500
awk -v seed="$seed" 'BEGIN {
	srand(seed)
	print "qdisc add dev lo root handle 1: htb"
	print "class add dev lo parent 1: classid 1:1 htb rate 500mbit burst 64k cburst 64k quantum 1500"
	for (home = 1; home <= 80; home++) {
		kbit = int(2000 * 10 ^ rand()); class = "1:" (100 + home)
		print "class add dev lo parent 1:1 classid " class " htb rate 8kbit ceil " kbit "kbit burst 6k cburst 16k quantum 1500"
		print "qdisc add dev lo parent " class " bfifo limit " 25 * kbit
		print "filter add dev lo parent 1: protocol ip prio 1 u32 match ip src 127.0.1." home "/32 flowid " class
	}
}' | tc -batch -
"$STRIPES_BUILT/bench" -test.run TestStripeReads/homes -test.timeout 0 -program unused -stripe-reads "$reads" -kernel-rates
