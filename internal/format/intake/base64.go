package intake

import (
	"encoding/base64"
	"slices"
)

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
//
// A word whose length is no multiple of four either ends a value, or is a line that was wrapped in the midst of a group of letters.
// So from such a word on, the lines are decoded in both ways.
type base64Words struct {
	word      []byte // the letters that are not decoded yet
	length    int    // of the present word
	before    int    // the length of the word before it, if that was long
	escaped   bool   // a backslash came last, as in a quoted line end
	afterZero bool   // a zero byte came last; only writeWide needs it
	// apart gets each word by itself. joined gets the lines as one while wrapped is set, and rest has their letters that fill no group yet.
	apart, joined base64Layer
	wrapped       bool
	rest          []byte
	// held has the last lines if they have no small letter, and heldWidth the length of each.
	held      []byte
	heldWidth int
}

// A base64Layer joins what is decoded, and searches that as one further layer. It is shorter by a quarter, so it needs no budget.
type base64Layer struct {
	decoded []byte
	inner   *layer // nil until a word is decoded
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
			b.endWord(s, false)
		}
		if b.afterZero = zero; !zero {
			b.take(s, p[at])
		}
	}
}

func (b *base64Words) isIdle() bool {
	return b.length == 0 && b.before == 0 && b.heldWidth == 0 && !b.escaped
}

func (b *base64Words) take(s *search, next byte) {
	switch letter := base64Letter[next]; {
	case b.escaped && (letter == 'n' || letter == 'r'):
	case letter == 0:
		b.endWord(s, next == '=')
	default:
		b.word = append(b.word, letter)
		if b.length++; len(b.word) == base64Chunk {
			b.apart.decode(s, b.word)
			b.word = b.word[:0]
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

func (b *base64Words) endWord(s *search, padded bool) {
	if b.length == 0 {
		return
	}
	if b.length != b.heldWidth {
		b.held, b.heldWidth = b.held[:0], 0
	}
	long := b.length >= leastBase64 && (b.before > 0 || b.length >= base64Chunk || slices.ContainsFunc(b.word, isSmall))
	if long || b.before > 0 {
		b.release(s)
		b.apart.decode(s, b.word)
		b.join(s, long && !padded)
	} else if b.length >= leastBase64 && !padded {
		b.hold()
	} else {
		b.held, b.heldWidth = b.held[:0], 0
	}
	if b.word, b.before, b.length = b.word[:0], b.length, 0; !long {
		b.before = 0
	}
}

func isSmall(letter byte) bool { return letter >= 'a' }

// hold puts off a line with no small letter. Every line of a genome's sequence is one, but so are those of leading zeros.
// It keeps only the last lines, and drops letters in whole blocks of tar, so that all that follows stays in step.
func (b *base64Words) hold() {
	const threeBlocks = 4 * tarBlock
	if len(b.held) >= 2*threeBlocks {
		b.held = slices.Delete(b.held, 0, (len(b.held)/threeBlocks-1)*threeBlocks)
	}
	b.held, b.heldWidth = append(b.held, b.word...), b.length
}

// release takes the held lines as the start of the text that the present word continues.
func (b *base64Words) release(s *search) {
	if b.heldWidth%4 == 0 {
		b.apart.decode(s, b.held)
	} else {
		b.rest, b.wrapped, b.before = append(b.rest, b.held...), true, b.heldWidth
	}
	b.held, b.heldWidth = b.held[:0], 0
}

// join takes the word that has ended as a line of wrapped text. goesOn says that it need not be the last.
func (b *base64Words) join(s *search, goesOn bool) {
	if b.wrapped && b.length > b.before { // no line is longer than the one before, so this begins another text
		b.endJoined(s)
	}
	if b.wrapped = b.wrapped || goesOn && b.length%4 != 0 && b.length < base64Chunk; !b.wrapped {
		return
	}
	b.rest = append(b.rest, b.word...)
	whole := len(b.rest) &^ 3
	b.joined.decode(s, b.rest[:whole])
	if b.rest = slices.Delete(b.rest, 0, whole); !goesOn {
		b.endJoined(s)
	}
}

func (b *base64Words) endJoined(s *search) {
	b.joined.decode(s, b.rest)
	b.rest, b.wrapped = b.rest[:0], false
}

func (b *base64Words) end(s *search) {
	b.endWord(s, true)
	b.endJoined(s)
	b.apart.end(s)
	b.joined.end(s)
}

func (l *base64Layer) decode(s *search, letters []byte) {
	l.decoded, _ = base64.RawStdEncoding.AppendDecode(l.decoded, letters) // only a lone last letter fails, and it has no whole byte
	if len(l.decoded) >= base64Chunk {
		l.flush(s)
	}
}

func (l *base64Layer) flush(s *search) {
	if l.inner == nil {
		l.inner = &layer{search: s}
	}
	l.inner.write(l.decoded)
	l.decoded = l.decoded[:0]
}

func (l *base64Layer) end(s *search) {
	if len(l.decoded) > 0 || l.inner != nil {
		l.flush(s)
		l.inner.end()
	}
}
