package keys

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"errors"
	"slices"
	"strings"
	"unicode"
)

// A Phrase is the recovery phrase of an archive. The root key is derived from it,
// so the root needs no file, and cannot be lost with a folder.
//
// Its text is phrasePrefix and seven groups of five characters of Crockford's base 32:
// 160 random bits, and then 15 bits of their SHA-256, which show a slip of the pen.
type Phrase [20]byte

const (
	phrasePrefix = "auditmesh_root"
	phraseGroup  = 5
	phraseDigits = 32 // that hold the random bits
	phraseCheck  = 3
	// phraseLetters is phrasePrefix as symbols gives it.
	phraseLetters = "auditmeshroot"
	// maxPhraseText is how far a phrase may be spread out. ContainsSeed finds each such text, also in UTF-16.
	maxPhraseText = SeedSpan/2 - 1
)

var (
	crockford = base32.NewEncoding("0123456789abcdefghjkmnpqrstvwxyz").WithPadding(base32.NoPadding)
	// lookAlikes maps the letters that the alphabet leaves out to the digits that they are mistaken for.
	lookAlikes = strings.NewReplacer("o", "0", "i", "1", "l", "1")
)

var errNoPhrase = errors.New("a recovery phrase is " + phrasePrefix + " and then seven groups of five letters and digits")

// NewPhrase returns a phrase that nobody else has.
func NewPhrase() (p Phrase) {
	_, _ = rand.Read(p[:]) // documented never to fail
	return p
}

// Root returns the root key of the phrase.
func (p Phrase) Root() *Secret {
	var material [32]byte
	copy(material[:], p[:])
	return FromSeed([32]byte(derive(material, "root", 32)))
}

// Text returns the phrase as it is written down. It is not called String, so that no log prints it by chance.
func (p Phrase) Text() string {
	words := []string{phrasePrefix}
	for group := range slices.Chunk([]byte(p.digits()), phraseGroup) {
		words = append(words, string(group))
	}
	return strings.Join(words, "-")
}

func (p Phrase) digits() string {
	sum := sha256.Sum256(p[:])
	return crockford.EncodeToString(p[:]) + crockford.EncodeToString(sum[:])[:phraseCheck]
}

// ParsePhrase is the inverse of Text. It goes by the letters and digits alone, in either case. Its errors never quote the text.
func ParsePhrase(text string) (Phrase, error) {
	text = strings.TrimFunc(text, func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) })
	if len(text) > maxPhraseText {
		return Phrase{}, errors.New("the text is too long for a recovery phrase; give only the phrase")
	}
	digits, found := bytes.CutPrefix(symbols(nil, []byte(text), 0, singleBytes, len(text)), []byte(phraseLetters))
	isForeign := func(r rune) bool { return r > unicode.MaxASCII && unicode.IsLetter(r) }
	if !found || len(digits) != phraseDigits+phraseCheck || strings.ContainsFunc(text, isForeign) {
		return Phrase{}, errNoPhrase
	}
	p, err := parseDigits(string(digits))
	if err == nil && !ContainsSeed([]byte(text)) { // no text may work as the root key that an import would publish
		return Phrase{}, errNoPhrase
	}
	return p, err
}

func parseDigits(digits string) (p Phrase, err error) {
	digits = lookAlikes.Replace(digits)
	if _, err := crockford.Decode(p[:], []byte(digits[:phraseDigits])); err != nil || p.digits() != digits {
		return Phrase{}, errors.New("the recovery phrase has a mistake; check each letter and digit")
	}
	return p, nil
}
