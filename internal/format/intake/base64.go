package intake

import "encoding/base64"

const (
	// leastBase64 is the shortest word that is taken for base64. Encoders wrap their lines at 60 letters or more.
	leastBase64 = 48
	// base64Chunk is how many letters are decoded at once.
	base64Chunk = 16 << 10
)

// base64Letter gives the standard letter for each byte of either alphabet of RFC 4648, and 0 for any other byte.
var base64Letter = func() (table [256]byte) {
	for _, letter := range []byte("ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/") {
		table[letter] = letter
	}
	table['-'], table['_'] = '+', '/'
	return table
}()

// base64Words decodes the base64 in a layer, which has no signature. A word is an unbroken run of its letters.
// Each long word is decoded, and so is the word after it, which may be the last line of wrapped text.
// The results are joined, and searched as one further layer. That is shorter by a quarter, so it needs no budget.
type base64Words struct {
	word      []byte // the letters that are not decoded yet
	long      bool   // the present word has leastBase64 letters
	follows   bool   // the word before it had
	escaped   bool   // a backslash came last, as in a quoted line end
	afterZero bool   // a zero byte came last; only writeWide needs it
	decoded   []byte
	inner     *layer // nil until a word is decoded
}

func (b *base64Words) write(s *search, p []byte) {
	for at := 0; at < len(p); at++ {
		if b.isIdle() {
			at = skipShortWords(p, at)
		}
		b.take(s, p[at])
	}
}

// writeWide is write for UTF-16, where a zero byte stands between any two letters.
func (b *base64Words) writeWide(s *search, p []byte) {
	for at := 0; at < len(p); at++ {
		if b.isIdle() {
			at = skipShortWideWords(p, at)
		}
		zero := p[at] == 0
		if zero == b.afterZero {
			b.endWord(s)
		}
		if b.afterZero = zero; !zero {
			b.take(s, p[at])
		}
	}
}

func (b *base64Words) isIdle() bool { return len(b.word) == 0 && !b.long && !b.follows && !b.escaped }

func (b *base64Words) take(s *search, next byte) {
	switch letter := base64Letter[next]; {
	case b.escaped && (letter == 'n' || letter == 'r'):
	case letter == 0:
		b.endWord(s)
	default:
		b.word = append(b.word, letter)
		if b.long = b.long || len(b.word) == leastBase64; len(b.word) == base64Chunk {
			b.decode(s)
		}
	}
	b.escaped = next == '\\'
}

// skipShortWideWords is skipShortWords for UTF-16.
func skipShortWideWords(p []byte, at int) int {
	for at+2*leastBase64 < len(p) {
		gap := at + 2*leastBase64 - 3
		for gap > at && (p[gap] == 0 || p[gap+1] == 0) && base64Letter[p[gap]|p[gap+1]] != 0 {
			gap--
		}
		if gap == at {
			break
		}
		at = gap
	}
	return at
}

// skipShortWords returns a position from at on, before which no long word begins. It looks at few of the bytes between.
func skipShortWords(p []byte, at int) int {
	for at+leastBase64 < len(p) {
		gap := at + leastBase64 - 1
		for gap > at && base64Letter[p[gap]] != 0 {
			gap--
		}
		if gap == at {
			break
		}
		at = gap
	}
	return at
}

func (b *base64Words) endWord(s *search) {
	if len(b.word) == 0 && !b.long {
		return
	}
	if b.long || b.follows {
		b.decode(s)
	}
	b.word, b.long, b.follows = b.word[:0], false, b.long
}

func (b *base64Words) decode(s *search) {
	b.decoded, _ = base64.RawStdEncoding.AppendDecode(b.decoded, b.word) // only a lone last letter fails, and it has no whole byte
	if b.word = b.word[:0]; len(b.decoded) >= base64Chunk {
		b.flush(s)
	}
}

func (b *base64Words) flush(s *search) {
	if b.inner == nil {
		b.inner = &layer{search: s}
	}
	b.inner.write(b.decoded)
	b.decoded = b.decoded[:0]
}

func (b *base64Words) end(s *search) {
	if b.endWord(s); len(b.decoded) > 0 || b.inner != nil {
		b.flush(s)
		b.inner.end()
	}
}
