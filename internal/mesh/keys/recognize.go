package keys

import (
	"bytes"
	"regexp"
)

// SeedSpan is the most bytes that ContainsSeed needs to see together. A caller that
// searches a stream in pieces lets them overlap by this much.
const SeedSpan = 512

var (
	// seedText matches the seed of a key file, also where the file was indented anew or quoted inside another.
	seedText = regexp.MustCompile(`(?i)secret_seed[\s\\"']*:[\s\\"']*[[:xdigit:]]{64}`)
	// phraseText matches what may be a recovery phrase, with any spaces or dashes between its groups.
	phraseText = regexp.MustCompile(`(?i)` + phrasePrefix + `([\s\p{Pd}]*[[:alnum:]]{5}){7}`)
)

// ContainsSeed reports whether the seed of a key file of any role, or a recovery phrase, is
// anywhere in data, in UTF-8 or UTF-16. The rest of a key file need not be there.
func ContainsSeed(data []byte) bool {
	const before = 2 * len("auditmesh") // the longer word before the underscore, in UTF-16
	for at := 0; ; at++ {
		next := bytes.IndexByte(data[at:], '_')
		if next < 0 {
			return false
		}
		at += next
		if !startsWith(data[at+1:], "seed") && !startsWith(data[at+1:], "root") {
			continue
		}
		near := data[max(at-before, 0):min(at-before+SeedSpan, len(data))]
		if isSecret(bytes.ReplaceAll(near, []byte{0}, nil)) {
			return true
		}
	}
}

// isSecret reports whether text has a seed, or a phrase whose check digits are right.
func isSecret(text []byte) bool {
	if phrase := phraseText.Find(text); phrase != nil {
		if _, err := ParsePhrase(string(phrase)); err == nil {
			return true
		}
	}
	return seedText.Match(text)
}

// startsWith is a quick test for a word, in either case and with any zero bytes of UTF-16.
func startsWith(data []byte, word string) bool {
	for _, letter := range []byte(word) {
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
