package deliver

import "github.com/auditmesh/auditmesh/internal/archive"

// ForgetRootOnceStarted deletes the root key from this machine, unless the mesh is a
// test, or still needs the root for its founding. It reports whether it did.
func ForgetRootOnceStarted(a *archive.Archive) (bool, error) {
	if unstarted, _ := readFounding(a); a.Genesis == nil || a.Genesis.Test || unstarted || !a.KeepsRoot() {
		return false, nil
	}
	err := a.ForgetRoot()
	return err == nil, err
}
