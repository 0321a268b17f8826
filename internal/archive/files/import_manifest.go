package files

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/format/checksums"
)

// ErrFixity means that a folder cannot be imported whole and as its manifest says. Imported has the files.
var ErrFixity = errors.New("nothing is imported, since a deposit with a manifest must be right and whole")

// readManifest reads the checksums for root, which is an absolute path: a list of them, or the bag that root is.
func readManifest(root string, how Importing) (*checksums.Manifest, error) {
	path, err := names.Absolute(how.Manifest)
	if err != nil {
		return nil, err
	}
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	bag := path
	if !info.IsDir() {
		bag = filepath.Dir(path)
		looksLikeBag := hasFolder(bag, "data") || !isMissing(filepath.Join(bag, checksums.BagDeclaration))
		if !checksums.IsBagFile(filepath.Base(path)) || !looksLikeBag {
			return readList(root, path, how)
		}
	}
	switch {
	case !isSameFile(bag, root):
		return nil, fmt.Errorf("a bag is imported whole, with its tag files, so the folder to import must be %q", bag)
	case how.AllowUnlisted:
		return nil, errors.New("a bag must list all its files, so --allow-unlisted does not go with one")
	}
	m, err := checksums.ReadBag(os.DirFS(bag))
	if err != nil {
		return nil, fmt.Errorf("bag %q: %w", bag, err)
	}
	return m, nil
}

func hasFolder(dir, name string) bool {
	info, err := os.Stat(filepath.Join(dir, name))
	return err == nil && info.IsDir()
}

func isSameFile(x, y string) bool {
	a, errA := os.Stat(x)
	b, errB := os.Stat(y)
	return errA == nil && errB == nil && os.SameFile(a, b)
}

func readList(root, path string, how Importing) (*checksums.Manifest, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	list := checksums.List{Name: how.Manifest, Folder: manifestFolder(root)}
	list.Has = func(inside string) bool {
		spellings := []string{inside, norm.NFD.String(inside), norm.NFC.String(inside)}
		return slices.ContainsFunc(spellings, func(name string) bool { return !isMissing(filepath.Join(list.Folder, name)) })
	}
	if inside, err := filepath.Rel(realPath(list.Folder), realPath(path)); err == nil && filepath.IsLocal(inside) {
		list.Own = filepath.ToSlash(inside)
	}
	m, err := list.Read(file)
	if err == nil && how.AllowUnlisted {
		m.AllowUnlisted()
	}
	return m, err
}

// manifestFolder returns the folder to which a manifest's paths are relative. What is imported may be one file.
func manifestFolder(root string) string {
	if hasFolder(root, ".") {
		return root
	}
	return filepath.Dir(root)
}

// inManifest returns the path under which a manifest would list an entry that was found.
func (im *importer) inManifest(f names.File) string {
	return strings.TrimPrefix(onDisk(f), strings.TrimSuffix(im.manifestFolder, "/")+"/")
}

// A fixityError says how a file differs from its manifest.
type fixityError struct{ error }

// A manifestTap checks the bytes of a file against the manifest, and gives it their SHA-256.
type manifestTap struct {
	importer *importer
	check    *checksums.Check
}

func (t *manifestTap) begin(f *names.File) (_ io.Writer, err error) {
	if t.check, err = t.importer.manifest.Check(t.importer.inManifest(*f), f.Size); err != nil {
		return nil, fixityError{err}
	}
	return t.check, nil
}

func (t *manifestTap) end(f *names.File) error {
	got, err := t.check.Finish()
	if err != nil {
		return fixityError{err}
	}
	f.SHA256, f.Deposited = got.SHA256, got.Deposited
	return nil
}

// checkLink notes a link that the manifest should cover. No checksum can, since the import does not follow it.
func (im *importer) checkLink(f names.File) {
	if im.manifest != nil && f.Link != "" && im.manifest.NeedsChecksum(im.inManifest(f)) {
		im.note(&im.report.Mismatched, onDisk(f), "it is a symbolic link, which no checksum covers")
	}
}

// checkComplete fails unless the import has found every file of the manifest, and as that says.
func (im *importer) checkComplete() error {
	if im.manifest == nil {
		return nil
	}
	for _, path := range im.manifest.Missing() {
		im.note(&im.report.Mismatched, filepath.Join(im.manifestFolder, path), "the manifest lists it, and the import found no such file")
	}
	problems := slices.Concat(im.report.Mismatched.First, im.report.Unreadable.First, im.report.Taken.First)
	if err := im.manifest.CheckTotals(); err != nil && len(problems) == 0 {
		im.report.Mismatched.Add(archive.Problem{What: im.manifestFolder, Why: err.Error()})
		problems = im.report.Mismatched.First
	}
	if len(problems) > 0 {
		return fmt.Errorf("%w; the first fault is in %q: %s", ErrFixity, problems[0].What, problems[0].Why)
	}
	im.report.Checked = uint64(im.manifest.Len())
	return nil
}

// keepChecksums gives a file the checksums that an earlier import of the same bytes has recorded, unless it has its own.
func keepChecksums(f *names.File, versions []names.File) {
	for _, old := range versions {
		if old.IsRegular() && old.SameContent(*f) && f.Deposited == "" && old.SHA256 != [32]byte{} {
			f.SHA256, f.Deposited = old.SHA256, old.Deposited
		}
	}
}
