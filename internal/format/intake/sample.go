package intake

import (
	"bytes"
	"slices"
)

// dataSample is how much is unpacked of a compressed stream that is no container. A key file fits in it many times.
// It is at most half of minWindow, so such a stream is never refused for the window that it needs.
const dataSample = 256 << 10

// A sample tells by the first unpacked bytes of a member whether they may hold several files.
type sample struct {
	start []byte // up to tarBlock bytes
	whole bool   // the member is a container, and is unpacked to its end
}

// add takes the next unpacked bytes.
func (s *sample) add(unpacked []byte) {
	if s.whole || len(s.start) == tarBlock {
		return
	}
	s.start = append(s.start, unpacked[:min(len(unpacked), tarBlock-len(s.start))]...)
	s.whole = len(s.start) == tarBlock && isContainer(s.start)
}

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

// StartBytes is how much of a file IsWorthSearchingAgain needs.
const StartBytes = tarBlock

// IsWorthSearchingAgain reports whether a file that an earlier Version has passed is a container, is packed, or is small enough for a note.
// The other files are most of an archive's bytes, and every version has searched them for key files.
func IsWorthSearchingAgain(start []byte, size uint64) bool {
	const note = 1 << 20
	return size <= note || len(start) < tarBlock || isContainer(start)
}
