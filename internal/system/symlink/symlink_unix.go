//go:build unix

package symlink

import (
	"crypto/rand"
	"errors"
	"os"

	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

func makeLink(target, path string) error { return os.Symlink(target, path) }

func replace(target, path string) error {
	draft := osfile.Hidden(path) + rand.Text()
	if err := os.Symlink(target, draft); err != nil {
		return err
	}
	if err := os.Rename(draft, path); err != nil {
		return errors.Join(err, os.Remove(draft))
	}
	return nil
}

func follow(path string) (string, error) { return path, nil }
