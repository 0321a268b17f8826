// Package winservice installs this program as a Windows service, and runs it as one.
//
// A service starts at boot, as the account Local Service, and is started again if it ends by itself.
// It runs a copy of the program in %ProgramFiles%\NAME, which only administrators can change.
package winservice

import (
	"context"
	"io"
)

// Marker is the first argument of a program that Windows has started as a service.
const Marker = "--windows-service"

// Config describes a service.
type Config struct {
	Name, Description string
	// Args follow Marker. Paths in them must be absolute.
	Args []string
	// Reads and Writes are the files and folders that the service is given the right to read, or to change.
	Reads, Writes []string
	// Warn hears of trouble that does not stop the installation.
	Warn func(error)
}

// Install makes or replaces a service, lets it through the firewall, and starts it.
// It returns the path of the service's log.
func Install(ctx context.Context, config Config) (log string, err error) { return install(ctx, config) }

// Uninstall stops and removes a service, and its rule in the firewall. It deletes no files.
func Uninstall(ctx context.Context, name string) error { return uninstall(ctx, name) }

// Work is a service's work. It returns an exit code, at the latest soon after ctx ends.
type Work func(ctx context.Context, log io.Writer) int

// Run does work until Windows stops the service, and returns the exit code.
func Run(work Work) int { return run(work) }
