package intake

import (
	"bytes"
	"slices"
)

// A container that is beyond the search's bounds is refused for good, since it may be a backup. A compressed table or image
// may be beyond them by the way that it was packed, so the user can vouch for it as for a packing that is unknown.

// A sample tells by the first unpacked bytes of a member whether they may hold several files.
type sample struct {
	start     []byte // up to tarBlock bytes
	container bool
	isFile    bool // the member begins the file itself
}

// add takes the next unpacked bytes.
func (s *sample) add(unpacked []byte) {
	if s.container || len(s.start) == tarBlock {
		return
	}
	s.start = append(s.start, unpacked[:min(len(unpacked), tarBlock-len(s.start))]...)
	s.container = len(s.start) == tarBlock && isContainer(s.start)
}

// isDataFile reports whether the file has shown itself to be compressed data that is no container.
func (s *sample) isDataFile() bool { return s.isFile && len(s.start) == tarBlock && !s.container }

// containerSignatures begin the formats other than tar that store files as they are: cpio, ar and Git's bundles.
var containerSignatures = []string{"07070", "\xc7\x71", "!<arch>\n", "# v2 git bundle\n", "# v3 git bundle\n"}

// isContainer reports whether a block begins a container, or further compression, which may hold one.
func isContainer(block []byte) bool {
	return isTarHeader(block) ||
		slices.ContainsFunc(containerSignatures, func(s string) bool { return bytes.HasPrefix(block, []byte(s)) }) ||
		slices.ContainsFunc(formats, func(f format) bool { return bytes.HasPrefix(block, f.signature) })
}

// isTarHeader goes by the header's checksum, since the oldest form of tar has no signature.
func isTarHeader(block []byte) bool {
	const sumAt, sumLength = 148, 8
	field := block[sumAt : sumAt+sumLength]
	sum := sumLength * ' '
	for _, b := range slices.Concat(block[:sumAt], block[sumAt+sumLength:]) {
		sum += rune(b)
	}
	var stated rune
	for _, digit := range bytes.Trim(field, " \x00") {
		stated = 8*stated + rune(digit-'0')
	}
	return stated == sum
}
