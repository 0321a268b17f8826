package keys_test

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/system/userconfig"
)

func need(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestACopyOfAWrappedKeyIsOfNoUseWithoutTheWrappingSecret(t *testing.T) {
	home, path := t.TempDir(), filepath.Join(t.TempDir(), "archive.key")
	t.Setenv(userconfig.Variable, home)
	secret := keys.FromSeed([32]byte(bytes.Repeat([]byte{0xab}, 32)))
	need(t, secret.SaveWrapped(path))
	if file, _ := os.ReadFile(path); bytes.Contains(file, []byte("abababab")) {
		t.Errorf("the file has the seed: %s", file)
	}
	if got, err := keys.Load(path); err != nil || got.Public() != secret.Public() {
		t.Fatalf("its owner: %v", err)
	}

	t.Setenv(userconfig.Variable, t.TempDir())
	if _, err := keys.Load(path); err == nil || errors.Is(err, fs.ErrNotExist) || !keys.IsFile(path) {
		t.Errorf("a user with no secret: %v", err)
	}
	need(t, keys.Generate().SaveWrapped(path+"2"))
	if _, err := keys.Load(path); err == nil || !strings.Contains(err.Error(), "another secret") {
		t.Errorf("a user with another secret: %v", err)
	}

	credentials := t.TempDir()
	t.Setenv("CREDENTIALS_DIRECTORY", credentials)
	need(t, os.Rename(filepath.Join(home, "wrapping.key"), filepath.Join(credentials, "auditmesh-wrapping")))
	if _, err := keys.Load(path); err != nil {
		t.Errorf("a service with the secret as a credential: %v", err)
	}
}

func TestCommandsThatRaceForTheFirstUseShareOneSecret(t *testing.T) {
	t.Setenv(userconfig.Variable, filepath.Join(t.TempDir(), "new"))
	dir, errs := t.TempDir(), make([]error, 16)
	var saving sync.WaitGroup
	for i := range errs {
		saving.Go(func() { errs[i] = keys.Generate().SaveWrapped(filepath.Join(dir, strconv.Itoa(i))) })
	}
	saving.Wait()
	for i := range errs {
		_, err := keys.Load(filepath.Join(dir, strconv.Itoa(i)))
		need(t, errors.Join(errs[i], err))
	}
}

func TestATestNeverUsesTheRealConfigurationFolder(t *testing.T) {
	path, err := keys.WrappingPath()
	need(t, err)
	if binary, _ := os.Executable(); !strings.HasPrefix(path, binary) {
		t.Errorf("the wrapping secret would be %s", path)
	}
}

func TestAPhraseSurvivesHandwritingAndShowsEachSlip(t *testing.T) {
	phrase := keys.Phrase([]byte("twenty bytes of text"))
	text := phrase.Text()
	const prefix = len("auditmesh_root")
	written := text[:prefix] + strings.NewReplacer("-", " ", "0", "O", "1", "l").Replace(strings.ToUpper(text[prefix:])) + "\r\n"
	if got, err := keys.ParsePhrase(written); got != phrase {
		t.Fatalf("%q: %v", written, err)
	}
	for _, given := range []string{"\ufeff" + text, strings.Replace(text, "_", " ", 1), strings.Replace(text, "_", "-", 1), `"Auditmesh` + text[9:] + `".`} {
		if got, err := keys.ParsePhrase(given); got != phrase {
			t.Errorf("%q: %v", given, err)
		}
	}
	for at := prefix; at < len(text); at++ {
		for _, slip := range "0123456789abcdefghjkmnpqrstuvwxyzé" {
			wrong := text[:at] + string(slip) + text[at+1:]
			if _, err := keys.ParsePhrase(wrong); err == nil && wrong != text {
				t.Errorf("%s is taken for a phrase", wrong)
			}
		}
	}
}

// What was written down must give the same root in every release.
func TestThePhraseGivesAFixedRoot(t *testing.T) {
	phrase := keys.Phrase([]byte("twenty bytes of text"))
	root, _ := phrase.Root().Public().Sign.MarshalText()
	if got := phrase.Text() + " " + string(root); got != "auditmesh_root"+"-ehvpa-vkmf4-g64yb-mcnsj-0vv64-1t6ay-3mk4x 19247d2a3fd30aed02f3e0002b0cd91d3ab24655a24870b6c3fe153573e5965c" {
		t.Errorf("got %s", got)
	}
}
