package keys

import (
	"bytes"
	"regexp"
)

// SeedSpan is the most bytes that ContainsSeed needs to see together. A caller that
// searches a stream in pieces lets them overlap by this much.
const SeedSpan = 512

// seedText matches the seed of a key file, also where the file was indented anew or
// quoted inside another.
var seedText = regexp.MustCompile(`(?i)secret_seed[\s\\"']*:[\s\\"']*[[:xdigit:]]{64}`)

// ContainsSeed reports whether the seed of a key file of any role is anywhere in data,
// in UTF-8 or UTF-16. The rest of the key file need not be there.
func ContainsSeed(data []byte) bool {
	const before = 2 * len("secret") // in UTF-16
	for at := 0; ; at++ {
		next := bytes.IndexByte(data[at:], '_')
		if next < 0 {
			return false
		}
		if at += next; !startsWithSeed(data[at+1:]) {
			continue
		}
		near := data[max(at-before, 0):min(at-before+SeedSpan, len(data))]
		if seedText.Match(bytes.ReplaceAll(near, []byte{0}, nil)) {
			return true
		}
	}
}

// startsWithSeed is a quick test for the word "seed", in either case and with any zero
// bytes of UTF-16.
func startsWithSeed(data []byte) bool {
	for _, letter := range []byte("seed") {
		if len(data) > 0 && data[0] == 0 {
			data = data[1:]
		}
		if len(data) == 0 || data[0]|0x20 != letter {
			return false
		}
		data = data[1:]
	}
	return true
}
