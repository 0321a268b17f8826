package keys

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

func TestASecretKeyIsKnownByItsContents(t *testing.T) {
	secret, path := Generate(), filepath.Join(t.TempDir(), "key")
	errSave := secret.Save(path)
	saved, errRead := os.ReadFile(path)
	wide, errWide := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes(saved)
	public, errPublic := json.Marshal(secret.Public())
	if err := errors.Join(errSave, errRead, errWide, errPublic); err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]struct {
		text   string
		secret bool
	}{
		"as saved":        {string(saved), true},
		"on one line":     {strings.Join(strings.Fields(string(saved)), ""), true},
		"in capitals":     {string(bytes.ToUpper(saved)), true},
		"in UTF-16":       {string(wide), true},
		"cut short":       {string(saved[:len(saved)-20]), true},
		"in a note":       {"Keep this safe:\r\n" + string(saved), true},
		"the public keys": {string(public), false},
		"a manual":        {`A key file has "secret_seed": "...".`, false},
		"empty":           {"", false},
	} {
		if got := ContainsSeed([]byte(c.text)); got != c.secret {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
