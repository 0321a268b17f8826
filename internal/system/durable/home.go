package durable

import (
	"fmt"
	"os"
	"path/filepath"
)

// StateHome returns the folder for what this user's commands remember between
// runs: $XDG_STATE_HOME/auditmesh, or else ~/.local/state/auditmesh, or on Windows %LocalAppData%\auditmesh.
func StateHome() (string, error) {
	if base := os.Getenv("XDG_STATE_HOME"); base != "" {
		return filepath.Join(base, "auditmesh"), nil
	}
	home, err := userState()
	if err != nil {
		return "", fmt.Errorf("no folder to keep state in: %w; give --state, or set XDG_STATE_HOME", err)
	}
	return filepath.Join(home, "auditmesh"), nil
}
