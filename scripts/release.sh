#!/usr/bin/env bash
# Usage: release.sh VERSION FOLDER OS/ARCH...
# Writes an archive for each platform into the folder, and their SHA256SUMS.
set -euo pipefail
version=$1 dist=$2
shift 2
stage=$(mktemp -d)
trap 'rm -rf "$stage"' EXIT
mkdir -p "$dist"

# copy_linked PAGE FOLDER copies into the folder the files that a Markdown page
# links to, and in turn those that they link to, so that every link works there.
copy_linked() {
	local link file
	for link in $(grep -oE '\]\([^)#: ]+[)#]' "$1" | sed -E 's/^..(.*).$/\1/' | sort -u); do
		file=$(cd "$(dirname "$1")/$(dirname "$link")" && pwd)/${link##*/}
		file=${file#"$PWD"/}
		if [[ ! -e $2/$file ]]; then
			mkdir -p "$2/$(dirname "$file")"
			cp -R "$file" "$2/$file"
			if [[ $file == *.md ]]; then
				copy_linked "$file" "$2"
			fi
		fi
	done
}

manual=$stage/manual
mkdir "$manual"
cp -R README.md CHANGELOG.md LICENSE docs deploy "$manual/"
rm "$manual"/docs/*_test.go
for page in README.md CHANGELOG.md docs/README.md docs/*/*.md; do
	copy_linked "$page" "$manual"
done

archives=()
for platform; do
	name=auditmesh-$version-${platform/\//-}
	CGO_ENABLED=0 GOOS=${platform%/*} GOARCH=${platform#*/} go build -trimpath -o "$stage/$name/" \
		-ldflags "-s -w -X github.com/auditmesh/auditmesh/internal/cli.release=$version" ./cmd/auditmesh
	cp -R "$manual"/* "$stage/$name/"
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
