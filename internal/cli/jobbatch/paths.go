package jobbatch

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// locateBatch returns the absolute paths of a batch's results, and of its --out-dir if it has one: dir, or else the one that is saved.
// The folder of the results has no links, so a ".." in a line means what it does to the system.
func locateBatch(out, dir, savedDir string) (absoluteOut, absoluteDir string, err error) {
	parent, name := filepath.Split(out)
	folder, errReal := osfile.RealPath(parent + ".")
	typed, errTyped := filepath.Abs(parent)
	if err := errors.Join(errReal, errTyped); err != nil {
		return "", "", err
	}
	// Earlier releases began their paths at the folder as it was typed.
	if !exists(locate(folder, savedDir)) && exists(locate(typed, savedDir)) && leadsTo(typed, folder) {
		folder = typed
	}
	switch {
	case dir != "":
		absoluteDir, err = spellFrom(folder, typed, dir)
	case savedDir != "":
		absoluteDir = locate(folder, savedDir)
	}
	return filepath.Join(folder, name), absoluteDir, err
}

// spellFrom returns the absolute path of dir. It keeps the links on the way there from the folder of the results, so that the two can be moved together.
func spellFrom(folder, typedFolder, dir string) (string, error) {
	target, errReal := osfile.RealPath(dir)
	typed, errTyped := filepath.Abs(dir)
	if way, err := filepath.Rel(typedFolder, typed); err == nil && leadsTo(filepath.Join(folder, way), target) {
		target = filepath.Join(folder, way)
	}
	return target, errors.Join(errReal, errTyped)
}

func leadsTo(path, target string) bool {
	path, err := osfile.RealPath(path)
	return err == nil && path == target
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// locate returns the path that a line names.
func locate(resultsFolder, named string) string {
	if path := filepath.FromSlash(named); filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(resultsFolder, filepath.FromSlash(named))
}
