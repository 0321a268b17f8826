//go:build !linux && !darwin

package xattr

import (
	"errors"
	"os"
)

var ErrAbsent = errors.New("no such attribute")

func List(string, []byte) (int, error) { return 0, errors.ErrUnsupported }

func Get(_, _ string, _ []byte) (int, error) { return 0, errors.ErrUnsupported }

func GetOpen(*os.File, string, []byte) (int, error) { return 0, errors.ErrUnsupported }

func Set(*os.File, string, []byte) error { return errors.ErrUnsupported }

func Remove(*os.File, string) error { return errors.ErrUnsupported }
