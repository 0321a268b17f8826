package keys

import (
	"bytes"
	"regexp"
	"slices"

	"filippo.io/age"
)

// SeedSpan is the most bytes that ContainsSeed needs to see together. A caller that
// searches a stream in pieces lets them overlap by this much.
const SeedSpan = 1024

// SeedWords are parts of a phrase and of a group's key, in UTF-8 and UTF-16. A caller that looks for
// many words in one pass can add these, and call ContainsSeedAt.
var SeedWords = []string{"udit", "UDIT", "u\x00d\x00i", "U\x00D\x00I", "PQ-1", "P\x00Q\x00-"}

// ContainsSeed reports whether the seed of a key file of any role, a recovery phrase or a group's key is
// anywhere in data, in UTF-8 or UTF-16. The rest of a key file need not be there.
//
// A phrase and a group's key are known by their own parsers, so every form that works is found, and no example is.
func ContainsSeed(data []byte) bool {
	return hasUnderscored(data) || slices.ContainsFunc(SeedWords, func(word string) bool { return anyAt(data, word, beginsSecret) })
}

// ContainsSeedAt is ContainsSeed for a caller that has the offsets of all SeedWords in data.
func ContainsSeedAt(data []byte, offsets []int) bool {
	return hasUnderscored(data) || slices.ContainsFunc(offsets, func(at int) bool { return beginsSecret(data, at) })
}

func beginsSecret(data []byte, at int) bool { return isPhrase(data, at) || isGroupKey(data, at) }

// hasUnderscored finds a seed, and a phrase that has its underscore, even if a line ends inside its first word.
func hasUnderscored(data []byte) bool {
	return anyAt(data, "_", func(data []byte, at int) bool {
		if at+1 == len(data) || !hasZeroBeside(data, at) && !mayBeginRootOrSeed(data[at+1:min(at+SeedSpan, len(data))]) {
			return false
		}
		isRoot := func(e encoding) bool { _, found := after(data, at, e, "root"); return found }
		if !isRoot(singleBytes) && (!hasZeroBeside(data, at) || !isRoot(littleEndian) && !isRoot(bigEndian)) {
			return isSeed(data, at)
		}
		near := data[max(at-SeedSpan, 0):min(at+SeedSpan, len(data))]
		return anyAt(near, "u", isPhrase) || anyAt(near, "U", isPhrase)
	})
}

// symbolOf has each symbol in lower case, and 0 for any other byte.
var symbolOf = func() (table [256]byte) {
	for b := range table {
		if isSymbol(byte(b)) {
			table[b] = byte(b) | lowerCase
		}
	}
	return table
}()

// mayBeginRootOrSeed looks only at the first symbol of a text. That rules out nearly all underscores, of which random bytes have one in 256.
func mayBeginRootOrSeed(text []byte) bool {
	for _, b := range text {
		if symbol := symbolOf[b]; symbol != 0 {
			return symbol == 'r' || symbol == 's'
		}
	}
	return false
}

func hasZeroBeside(data []byte, at int) bool { return data[at+1] == 0 || at > 0 && data[at-1] == 0 }

// anyAt reports whether a test holds at any offset at which a word begins.
func anyAt(data []byte, word string, test func(data []byte, at int) bool) bool {
	for at, w := 0, []byte(word); ; at++ {
		next := bytes.Index(data[at:], w)
		if next < 0 {
			return false
		}
		if at += next; test(data, at) {
			return true
		}
	}
}

// seedText matches the seed of a key file, also where the file was indented anew or quoted inside another.
var seedText = regexp.MustCompile(`(?i)secret_seed[\s\\"']*:[\s\\"']*[[:xdigit:]]{64}`)

// isSeed reports whether an underscore is that of seedText.
func isSeed(data []byte, at int) bool {
	const before = 2 * len("secret") // in UTF-16
	if _, found := after(data, at, singleBytes, "seed"); !found {
		return false
	}
	near := data[max(at-before, 0):min(at-before+SeedSpan, len(data))]
	return seedText.Match(bytes.ReplaceAll(near, []byte{0}, nil))
}

// isPhrase reports whether a letter is the second of a phrase.
func isPhrase(data []byte, at int) bool {
	return isFollowed(data, at, phraseLetters[2:], phraseDigits+phraseCheck, func(digits []byte) bool {
		_, err := parseDigits(string(digits))
		return err == nil
	})
}

// isGroupKey reports whether a letter is the "P" of a key that 'archive group age-keys' prints.
func isGroupKey(data []byte, at int) bool {
	const prefix, length = "AGE-SECRET-KEY-PQ-1", 58
	return isFollowed(data, at, "q1", length, func(digits []byte) bool {
		_, err := age.ParseHybridIdentity(prefix + string(bytes.ToUpper(digits)))
		return err == nil
	})
}

// isFollowed reports whether the symbols after the one at an offset are a word, and then so many digits that are valid.
func isFollowed(data []byte, at int, word string, count int, valid func(digits []byte) bool) bool {
	for _, e := range [...]encoding{singleBytes, littleEndian, bigEndian} {
		if !e.hasSymbol(data, at) {
			continue
		}
		if next, found := after(data, at, e, word); found {
			if digits := symbols(nil, data[:min(at+SeedSpan, len(data))], next, e, count); len(digits) == count && valid(digits) {
				return true
			}
		}
	}
	return false
}
