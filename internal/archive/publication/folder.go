package publication

import (
	"path"
	"strings"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
)

// A Folder visits the files and links of an imported folder by rising path, until visit fails.
// It leaves out all that lies behind a link. It may be called again, and then gives the same.
type Folder func(visit func(Entry) error) error

// An Entry is a file or a symbolic link.
type Entry struct {
	Path string // inside the folder, as in "2019/a.mkv"
	Link string // where a link leads; it is empty for a file
	File nametree.PublicFile
}

// maxHops is how many links Linux follows in one path.
const maxHops = 40

// filesOf visits a folder's files by rising path. A link that leads to one of them is visited as that file,
// and the others are returned. So a link never publishes bytes that the folder would not publish without it.
func filesOf(folder Folder, root string, visit func(path string, f nametree.PublicFile) error) (left archive.Listing[string], err error) {
	linked, err := linkedFiles(folder, root)
	if err != nil {
		return left, err
	}
	err = folder(func(e Entry) error {
		if e.Link == "" {
			return visit(e.Path, e.File)
		}
		if f, found := linked[e.Path]; found {
			return visit(e.Path, f)
		}
		left.Add(e.Path)
		return nil
	})
	return left, err
}

// linkedFiles returns the file of the folder that each link leads to, if there is one.
func linkedFiles(folder Folder, root string) (map[string]nametree.PublicFile, error) {
	links := map[string]string{}
	err := folder(func(e Entry) error {
		if e.Link != "" {
			links[e.Path] = e.Link
		}
		return nil
	})
	if err != nil || len(links) == 0 {
		return nil, err
	}
	linksTo := map[string][]string{}
	for link := range links {
		if target, ok := resolve(func(path string) string { return links[path] }, root, link); ok {
			linksTo[target] = append(linksTo[target], link)
		}
	}
	files := map[string]nametree.PublicFile{}
	return files, folder(func(e Entry) error {
		for _, link := range linksTo[e.Path] {
			files[link] = e.File
		}
		return nil
	})
}

// resolve follows a path one part at a time, as the system does, and returns one without links. linkAt gives "" for a path that is no link.
// It gives up where the way leaves the folder, since there may be links outside that it does not know.
func resolve(linkAt func(path string) string, root, start string) (reached string, ok bool) {
	parts := strings.Split(start, "/")
	reached = "."
	for hops := 0; len(parts) > 0; {
		part := parts[0]
		parts = parts[1:]
		next := path.Join(reached, part)
		if next == ".." || hops > maxHops {
			return "", false
		}
		target := linkAt(next)
		if target == "" {
			reached = next
			continue
		}
		hops++
		if path.IsAbs(target) {
			reached = "."
			if target, ok = strings.CutPrefix(target+"/", inside(root)); !ok {
				return "", false
			}
		}
		parts = append(strings.Split(target, "/"), parts...)
	}
	return reached, true
}
