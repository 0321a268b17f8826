package publication

import (
	"cmp"
	"fmt"
	"iter"
	"path/filepath"
	"strings"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
)

// A Request asks to publish an imported folder.
type Request struct {
	Folder string // an absolute path
	// Within is the private folder that Folder is or lies in, if there is one. The state keeps only that, since the names inside it are closed.
	Within string
	// Name begins the public paths. The default is the folder's own name.
	Name string
	// Withdraw allows taking out the published paths that the folder no longer has.
	Withdraw bool
}

// A Report says what Publish did.
type Report struct {
	Name    string `json:"name"`
	Files   uint64 `json:"files"`
	Changed uint64 `json:"changed"` // paths that were added, withdrawn or given another time
	// LinksLeft are the links that were not published, since they lead to no file of the folder.
	LinksLeft archive.Listing[string] `json:"links_left"`
}

// A Refusal says why a folder cannot take the place of what a public name has or had. Nothing was published.
type Refusal struct {
	// Changed are the public paths that would get other bytes than they have or had.
	Changed archive.Listing[string]
	// Doubted are the new paths of a closed name; see State.AfterLoss.
	Doubted archive.Listing[string]
	// Missing are the public paths that would be withdrawn. It is empty if the request allows that.
	Missing archive.Listing[string]
	// Edition is an unused name, under which the folder can be published as it is.
	Edition string
}

func (r *Refusal) Error() string {
	switch {
	case r.Changed.Count > 0:
		return "a published path keeps its bytes for good, and these would change: " + some(r.Changed)
	case r.Doubted.Count > 0:
		return "the newest published names were lost, so these paths may have had other bytes: " + some(r.Doubted)
	}
	return "these published paths are no longer in the folder, and would be withdrawn: " + some(r.Missing)
}

// NeedsEdition reports whether the folder can be published only under another name.
func (r *Refusal) NeedsEdition() bool { return r.Changed.Count > 0 || r.Doubted.Count > 0 }

// pathsShown is how many paths an error names.
const pathsShown = 10

func some(paths archive.Listing[string]) string {
	var text strings.Builder
	for _, path := range paths.First[:min(paths.Count, pathsShown)] {
		fmt.Fprintf(&text, "\n  %q", path)
	}
	if more := paths.Count - pathsShown; more > 0 {
		fmt.Fprintf(&text, "\n  and %d more", more)
	}
	return text.String()
}

// Publish makes a public name stand for the files of a folder. It publishes all of them or none, since readers
// would take a mix of two editions for one. The error is a *Refusal if the name's paths stand in the way.
func (s State) Publish(store Store, folder Folder, request Request) (State, Report, error) {
	name := cmp.Or(request.Name, filepath.Base(request.Folder))
	if strings.ContainsAny(name, "/\x00") || name == "." || name == ".." {
		return s, Report{}, fmt.Errorf("%q cannot be a public name, which must be like that of one folder; give another with --as", name)
	}
	recorded := cmp.Or(request.Within, request.Folder)
	if other := s.Folders[name]; other != "" && other != request.Folder && other != recorded {
		return s, Report{}, fmt.Errorf("%q is published as %q already; unpublish that, or give another name with --as", other, name)
	}
	p := &publishing{request: request, report: Report{Name: name}, refusal: Refusal{Edition: s.nextEdition(name)}}
	_, p.usedBefore = s.Folders[name]
	next, err := s.edited(store, s.with(name, recorded), func(e *edit) error {
		p.edit = e
		return p.run(folder)
	})
	return next, p.report, err
}

// A publishing is one call of Publish.
type publishing struct {
	*edit
	request Request
	// usedBefore reports that the name may have bindings, and closed that some of those may be lost.
	usedBefore, closed bool
	report             Report
	refusal            Refusal
}

// A record is a published file with its public path.
type record struct {
	path string
	file nametree.PublicFile
}

// run goes through the name's paths and the folder's files side by side.
func (p *publishing) run(folder Folder) (err error) {
	prefix := p.report.Name + "/"
	if _, p.closed, err = p.old.Bound(prefix); err != nil {
		return err
	}
	var scanErr error
	next, stop := iter.Pull(func(yield func(record) bool) {
		scanErr = p.scan(prefix, func(path string, f nametree.PublicFile) error {
			if !yield(record{path, f}) {
				return nametree.ErrStop
			}
			return nil
		})
	})
	defer stop()
	was, more := next()
	missingWhile := func(precedes func() bool) error {
		for ; more && precedes(); was, more = next() {
			if err := p.missing(was); err != nil {
				return err
			}
		}
		return scanErr
	}

	p.report.LinksLeft, err = filesOf(folder, p.request.Folder, func(path string, f nametree.PublicFile) error {
		p.report.Files++
		is := record{prefix + path, f}
		if err := missingWhile(func() bool { return was.path < is.path }); err != nil {
			return err
		}
		if !more || was.path != is.path {
			return p.add(is)
		}
		before := was.file
		was, more = next()
		return p.keep(before, is)
	})
	if err != nil {
		return err
	}
	if err := missingWhile(func() bool { return true }); err != nil {
		return err
	}
	return p.outcome()
}

func (p *publishing) outcome() error {
	switch {
	case p.report.Files == 0:
		return fmt.Errorf("no file was imported inside %s; 'auditmesh archive files' lists what was", p.request.Folder)
	case p.refusal.NeedsEdition() || p.refusal.Missing.Count > 0:
		return &p.refusal
	}
	return nil
}

// add handles a path that is not published now.
func (p *publishing) add(is record) error {
	if p.usedBefore {
		id, bound, err := p.old.Bound(is.path)
		switch {
		case err != nil:
			return err
		case bound && !is.file.Has(id):
			p.refusal.Changed.Add(is.path)
		case !bound && p.closed:
			p.refusal.Doubted.Add(is.path)
		}
	}
	p.report.Changed++
	return p.put(is.path, is.file.Encode())
}

// keep handles a path that is published now, and that the folder still has.
func (p *publishing) keep(was nametree.PublicFile, is record) error {
	if !is.file.Has(was.Content()) {
		p.refusal.Changed.Add(is.path)
	}
	if was.ID == is.file.ID && was.Plain == is.file.Plain && was.Size == is.file.Size && was.Modified.Unix() == is.file.Modified.Unix() {
		return nil
	}
	p.report.Changed++
	return p.put(is.path, is.file.Encode())
}

// missing handles a path that is published now, and that the folder lacks.
func (p *publishing) missing(was record) error {
	if !p.request.Withdraw {
		p.refusal.Missing.Add(was.path)
	}
	p.report.Changed++
	return p.withdraw(was.path, was.file)
}
