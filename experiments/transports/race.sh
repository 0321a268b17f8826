#!/bin/sh
# Runs every way in turn, each in a network of its own. It needs root.
# Its arguments go to the program, as in: race.sh -mtu 1280 -loss 2
set -e
program=$(mktemp)
trap 'rm -f "$program"' EXIT
go build -C "$(dirname "$0")" -o "$program" .
for way in ordinary lean kept datagram; do
	unshare -n "$program" -way $way "$@"
done
