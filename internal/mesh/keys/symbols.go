package keys

// People wrap, regroup and retype a secret, and editors change its spaces and dashes.
// So only its symbols count: the letters and digits of ASCII, in either case.

// An encoding is where a symbol has its zero byte, counted from the symbol's own.
type encoding int

const (
	singleBytes  encoding = 0 // UTF-8, and the code pages that extend ASCII
	littleEndian encoding = 1 // UTF-16
	bigEndian    encoding = -1
)

const lowerCase = 0x20 // the bit that small letters have, and digits too

func isSymbol(b byte) bool { return (b|lowerCase)-'a' < 26 || b-'0' < 10 }

// width returns the distance between two symbols that stand side by side.
func (e encoding) width() int { return 1 + int(e*e) }

func (e encoding) hasSymbol(text []byte, at int) bool {
	zero := at + int(e)
	return (e == singleBytes || zero < 0 || zero == len(text) || text[zero] == 0) && isSymbol(text[at])
}

// symbols appends those of a text from an offset on, in lower case, until it has count of them.
func symbols(to, text []byte, at int, e encoding, count int) []byte {
	for ; at < len(text) && len(to) < count; at += e.width() {
		if e.hasSymbol(text, at) {
			to = append(to, text[at]|lowerCase)
		}
	}
	return to
}

// after reports whether the symbols after an offset begin with a word, and returns the offset that follows the word.
func after(text []byte, at int, e encoding, word string) (next int, found bool) {
	end := min(at+SeedSpan, len(text))
	for next = at + e.width(); next < end && word != ""; next += e.width() {
		if !e.hasSymbol(text, next) {
			continue
		}
		if text[next]|lowerCase != word[0] {
			return next, false
		}
		word = word[1:]
	}
	return next, word == ""
}
