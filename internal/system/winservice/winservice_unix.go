//go:build unix

package winservice

import (
	"context"
	"errors"
	"fmt"
	"os"
)

var errNotWindows = errors.New("this is for Windows; deploy/ has units for systemd")

func install(context.Context, Config) (string, error) { return "", errNotWindows }

func uninstall(context.Context, string) error { return errNotWindows }

func run(Work) int {
	fmt.Fprintln(os.Stderr, errNotWindows)
	return 1
}
