package intake

import (
	"bytes"
	"encoding/base64"
	"errors"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"github.com/auditmesh/auditmesh/internal/format/group"
	"github.com/auditmesh/auditmesh/internal/format/invitation"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// wantFound saves a text in each encoding, and searches that in reads of random length.
func wantFound(t *testing.T, r *rand.Rand, text string) {
	t.Helper()
	text = strings.Repeat("notes ", r.IntN(400)) + "\n" + text + "\nmore notes"
	for name, data := range map[string][]byte{
		"UTF-8":    []byte(text),
		"UTF-16LE": must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes([]byte(text))),
		"UTF-16BE": must(unicode.UTF16(unicode.BigEndian, unicode.IgnoreBOM).NewEncoder().Bytes([]byte(text))),
	} {
		if _, err := Hash(pieces{bytes.NewReader(data), r, 4 << r.IntN(12)}, uint64(len(data)), nil); !errors.Is(err, ErrSecretKey) {
			t.Fatalf("%q in %s: got %v", strings.TrimLeft(text, "notes "), name, err)
		}
	}
}

func TestEveryTextThatWorksAsThePhraseIsFound(t *testing.T) {
	gaps := []string{" ", "-", "\r\n", "\n\t\t", "\u00a0", "\u2013", "\u3000", "\u2053", "\u200b"}
	accepted := 0
	for seed := range uint64(1000) {
		r := rand.New(rand.NewPCG(seed, 0))
		var text strings.Builder
		often, mixed := 1+r.IntN(12), r.IntN(4) == 0
		for _, letter := range keys.Phrase(noise(r, len(keys.Phrase{}))).Text() {
			if mixed && r.IntN(2) == 0 {
				text.WriteString(strings.ToUpper(string(letter)))
			} else if letter != '-' && letter != '_' || r.IntN(2) == 0 {
				text.WriteRune(letter)
			}
			if r.IntN(often) == 0 {
				text.WriteString(gaps[r.IntN(len(gaps))])
			}
		}
		if _, err := keys.ParsePhrase(text.String()); err == nil {
			accepted++
			wantFound(t, r, text.String())
		}
	}
	if accepted < 500 {
		t.Errorf("only %d of the texts work", accepted)
	}
}

func TestEverySecretThatTheProgramPrintsIsFound(t *testing.T) {
	groupKey := must(group.New("trial")).AgeIdentities()[0]
	invited := invitation.Issue(keys.Generate(), mesh.Hash{}, "https://example.org", time.Unix(2e9, 0)).Text()
	key := keyFile(t)
	for seed := range uint64(50) {
		r := rand.New(rand.NewPCG(seed, 0))
		for _, text := range []string{
			groupKey, `["` + groupKey + `"]`, invited, invited[:70] + "\r\n" + invited[70:] + ".", base64.StdEncoding.EncodeToString(key),
		} {
			wantFound(t, r, text)
		}
	}
	for _, text := range []string{"AGE-SECRET-KEY-PQ-1" + strings.Repeat("X", 58), invited[:100]} {
		if err := hash([]byte(text)); err != nil {
			t.Errorf("the example %q: %v", text, err)
		}
	}
}
