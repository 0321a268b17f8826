package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
)

// An edit replaces the one occurrence of some text in a source file.
type edit struct{ file, old, new string }

// An overlay is edited source, by path from the module's root. The compiler
// reads it in place of the checkout, which is never written to.
type overlay map[string]string

func (o overlay) apply(edits ...edit) error {
	for _, e := range edits {
		text, ok := o[e.file]
		if !ok {
			data, err := os.ReadFile(e.file)
			if err != nil {
				return err
			}
			text = string(data)
		}
		if n := strings.Count(text, e.old); n != 1 {
			return fmt.Errorf("%s has %d occurrences of %q, and the edit needs one", e.file, n, e.old)
		}
		o[e.file] = strings.Replace(text, e.old, e.new, 1)
	}
	return nil
}

// standInKeys returns an overlay in which signatures cost one hash.
func standInKeys() (overlay, error) {
	standIn, err := os.ReadFile("internal/lab/sim/simcheck/testdata/standin.go")
	if err != nil {
		return nil, err
	}
	o := overlay{"internal/mesh/keys/standin.go": string(standIn)}
	var edits []edit
	for file, functions := range map[string][]string{
		"keys.go": {"(s *Secret) Sign", "(k SignKey) Verify", "VerifyAll", "(s *Secret) Prove", "(k VRFKey) Verify", "(p VRFProof) Output"},
		"bls.go":  {"(k BLSKey) Point", "(s *Secret) SignBLS", "Aggregate", "VerifyBLS", "verifyBLS"},
	} {
		for _, f := range functions {
			edits = append(edits, edit{"internal/mesh/keys/" + file, "func " + f + "(", "func " + f + "Unused("})
		}
	}
	return o, o.apply(edits...)
}

// goTest returns a go test command that compiles with the overlay, which it
// writes into dir.
func (o overlay) goTest(dir string, args ...string) (*exec.Cmd, error) {
	replace := map[string]string{}
	for file, text := range o {
		replace[file] = filepath.Join(dir, strconv.Itoa(len(replace))+".go")
		if err := os.WriteFile(replace[file], []byte(text), 0o600); err != nil {
			return nil, err
		}
	}
	index, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return nil, err
	}
	path := filepath.Join(dir, "overlay.json")
	if err := os.WriteFile(path, index, 0o600); err != nil {
		return nil, err
	}
	return exec.Command("go", append([]string{"test", "-overlay", path, "-vet=off", "-count=1"}, args...)...), nil
}
