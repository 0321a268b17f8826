// Package userconfig finds the user's configuration folder, which has the secrets that are kept apart from an archive's folder.
package userconfig

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

// Variable is the environment variable that names another folder.
const Variable = "AUDITMESH_CONFIG_DIR"

// A test must never read or make a real user's secrets, and neither must the programs that it starts.
// So each test binary has a folder beside itself, which go test removes with it.
func init() {
	if !testing.Testing() {
		return
	}
	binary, err := os.Executable()
	if err == nil {
		err = os.Setenv(Variable, binary+".config")
	}
	if err != nil {
		panic(err)
	}
}

// Dir returns $AUDITMESH_CONFIG_DIR, or else the folder auditmesh in the system's folder
// for the user's configuration, which is ~/.config on Linux. The folder may not exist yet.
func Dir() (string, error) {
	if dir := os.Getenv(Variable); dir != "" {
		return dir, nil
	}
	base, err := os.UserConfigDir()
	if err != nil {
		return "", fmt.Errorf("no folder to keep the wrapping secret in: %w; set %s", err, Variable)
	}
	return filepath.Join(base, "auditmesh"), nil
}
