#!/usr/bin/env bash
# Usage: release.sh VERSION FOLDER OS/ARCH...
# Writes an archive for each platform into the folder, and their SHA256SUMS.
set -euo pipefail
version=$1 dist=$2
shift 2
stage=$(mktemp -d)
trap 'rm -rf "$stage"' EXIT
mkdir -p "$dist"

archives=()
for platform; do
	name=auditmesh-$version-${platform/\//-}
	CGO_ENABLED=0 GOOS=${platform%/*} GOARCH=${platform#*/} go build -trimpath -o "$stage/$name/" \
		-ldflags "-s -w -X github.com/auditmesh/auditmesh/internal/cli.release=$version" ./cmd/auditmesh
	cp -R README.md CHANGELOG.md LICENSE docs deploy "$stage/$name/"
	if [[ $platform == windows/* ]]; then
		archive=$name.zip
		(cd "$stage" && zip -qr "$archive" "$name")
		mv "$stage/$archive" "$dist/"
	else
		archive=$name.tar.gz
		tar -C "$stage" -czf "$dist/$archive" "$name"
	fi
	archives+=("$archive")
	echo "$dist/$archive"
done
cd "$dist"
shasum -a 256 "${archives[@]}" >SHA256SUMS
