package publication_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/publication"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// memory is a Store with one log, which every state shares.
type memory struct{ log []byte }

func (m *memory) OpenLog(nametree.Packs) (publication.Log, error) { return m, nil }
func (m *memory) SaveItem([]byte) error                           { return nil }
func (m *memory) Close()                                          {}

func (m *memory) Read(into []byte, offset uint64) error {
	copy(into, m.log[offset:])
	return nil
}

func (m *memory) Append(node []byte) (uint64, error) {
	m.log = append(m.log, node...)
	return uint64(len(m.log) - len(node)), nil
}

func (m *memory) Save() (nametree.Packs, error) {
	return nametree.Packs{{Size: uint64(len(m.log))}}, nil
}

// files has the text of each file by its path. A text that begins with "->" is a link.
type files map[string]string

func idOf(text string) mesh.ItemID { return content.ID([]byte(text)) }

func (f files) folder(visit func(publication.Entry) error) error {
	for _, path := range slices.Sorted(maps.Keys(f)) {
		entry := publication.Entry{Path: path, File: nametree.PublicFile{ID: idOf(f[path]), Size: uint64(len(f[path]))}}
		if target, isLink := strings.CutPrefix(f[path], "->"); isLink {
			entry = publication.Entry{Path: path, Link: target}
		}
		if err := visit(entry); err != nil {
			return err
		}
	}
	return nil
}

// A site is an archive's published names.
type site struct {
	t     *testing.T
	store memory
	state publication.State
}

func (s *site) check(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

// publish returns the refusal, if there is one.
func (s *site) publish(name string, f files, withdraw bool) (publication.Report, *publication.Refusal) {
	s.t.Helper()
	next, report, err := s.state.Publish(&s.store, f.folder, publication.Request{Folder: "/data/set", Name: name, Withdraw: withdraw})
	s.state = next
	refusal, refused := errors.AsType[*publication.Refusal](err)
	if !refused {
		s.check(err)
	}
	return report, refusal
}

func (s *site) mustPublish(name string, f files, withdraw bool) {
	s.t.Helper()
	if _, refusal := s.publish(name, f, withdraw); refusal != nil {
		s.t.Fatal(refusal)
	}
}

func (s *site) unpublish(name string) {
	s.t.Helper()
	next, _, err := s.state.Unpublish(&s.store, name)
	s.check(err)
	s.state = next
}

func (s *site) tree() nametree.Tree {
	return nametree.Tree{Root: s.state.Root, Read: s.store.Read, Cache: new(nametree.Cache)}
}

// seen returns what a reader can list.
func (s *site) seen() map[string]mesh.ItemID {
	seen := map[string]mesh.ItemID{}
	s.check(s.tree().List("", "", "", func(path string, value []byte) error {
		f, err := nametree.DecodePublicFile(value)
		seen[path] = f.ID
		return err
	}))
	return seen
}

func (s *site) want(f files) {
	s.t.Helper()
	if seen := s.seen(); !maps.EqualFunc(seen, f, func(id mesh.ItemID, text string) bool { return id == idOf(text) }) {
		s.t.Errorf("readers see %v, want %v", seen, f)
	}
}

func TestAPathNeverNamesTwoContents(t *testing.T) {
	names := []string{"a", "a-b", "b"}
	for seed := range uint64(200) {
		random, s := rand.New(rand.NewPCG(seed, 0)), &site{t: t}
		ever := map[string]mesh.ItemID{}
		for range 30 {
			name := names[random.IntN(len(names))]
			switch step := random.IntN(6); {
			case step == 0 && s.state.Folders[name] != "":
				s.unpublish(name)
			case step == 1:
				next, err := s.state.Withdraw(&s.store, publication.Drop{Concerns: func(string) bool { return true }, Goes: func(string, mesh.ItemID) (bool, error) { return random.IntN(2) == 0, nil }})
				s.check(err)
				s.state = next
			default:
				publishAtRandom(s, random, name, ever)
			}
			for path, id := range s.seen() {
				if first, known := ever[path]; known && first != id {
					t.Fatalf("seed %d: %s has changed its bytes", seed, path)
				}
				ever[path] = id
			}
		}
	}
}

// publishAtRandom checks that a folder is refused only if it would change a path, and that a refusal changes nothing.
func publishAtRandom(s *site, random *rand.Rand, name string, ever map[string]mesh.ItemID) {
	f, changes := files{}, false
	for range 1 + random.IntN(3) {
		f[fmt.Sprint(random.IntN(8))] = fmt.Sprint(random.IntN(2))
	}
	want, before := s.seen(), s.seen()
	maps.DeleteFunc(want, func(path string, _ mesh.ItemID) bool { return strings.HasPrefix(path, name+"/") })
	for path, text := range f {
		first, known := ever[name+"/"+path]
		changes = changes || known && first != idOf(text)
		want[name+"/"+path] = idOf(text)
	}
	if changes {
		want = before
	}
	if _, refusal := s.publish(name, f, true); changes != (refusal != nil) || !maps.Equal(s.seen(), want) {
		s.t.Fatalf("publishing %v as %s over %v: %v", f, name, before, refusal)
	}
}

func TestAChangedFileIsNamedAndGoesInANewEdition(t *testing.T) {
	s := &site{t: t}
	s.mustPublish("set", files{"a": "1", "b": "2"}, false)
	for i, edition := range []string{"set-v2", "set-v3"} {
		corrected := files{"a": "1", "b": fmt.Sprint(3 + i)}
		_, refusal := s.publish("set", corrected, true)
		if refusal == nil || !slices.Equal(refusal.Changed.First, []string{"set/b"}) || refusal.Edition != edition {
			t.Fatalf("%+v", refusal)
		}
		s.mustPublish(refusal.Edition, corrected, false)
	}
	s.unpublish("set-v3")
	if _, refusal := s.publish("set-v2", files{"a": "5"}, true); refusal == nil || refusal.Edition != "set-v4" {
		t.Errorf("%+v", refusal)
	}
	s.want(files{"set/a": "1", "set/b": "2", "set-v2/a": "1", "set-v2/b": "3"})
}

func TestPublishWithdrawsPathsOnlyWhenTold(t *testing.T) {
	s := &site{t: t}
	s.mustPublish("set", files{"a": "1", "b": "2", "c": "3"}, false)
	_, refusal := s.publish("set", files{"b": "2"}, false)
	if refusal == nil || refusal.NeedsEdition() || !slices.Equal(refusal.Missing.First, []string{"set/a", "set/c"}) {
		t.Fatalf("%+v", refusal)
	}
	s.want(files{"set/a": "1", "set/b": "2", "set/c": "3"})
	s.mustPublish("set", files{"b": "2"}, true)
	s.want(files{"set/b": "2"})
}

func TestAMistakenUnpublishBurnsNoPathAndLeavesNoName(t *testing.T) {
	s := &site{t: t}
	s.mustPublish("patients", files{"jane-doe": "1"}, false)
	s.unpublish("patients")
	s.check(s.tree().Scan("", func(key string, value []byte) error {
		if text := key + string(value); strings.Contains(text, "jane-doe") || strings.Contains(text, "patients") {
			t.Errorf("the published tree still has %q", text)
		}
		return nil
	}))
	if _, refusal := s.publish("patients", files{"jane-doe": "2"}, false); refusal == nil {
		t.Error("the path came back with other bytes")
	}
	s.mustPublish("patients", files{"jane-doe": "1"}, false)
	s.want(files{"patients/jane-doe": "1"})
}

func TestAfterALossANameTakesBackOnlyThePathsThatItKnows(t *testing.T) {
	for _, readable := range []bool{true, false} {
		s := &site{t: t}
		s.mustPublish("set", files{"a": "1"}, false)
		next, err := s.state.AfterLoss(&s.store, readable)
		s.check(err)
		s.state = next
		s.want(nil)
		for _, f := range []files{{"a": "2"}, {"a": "1", "perhaps lost": "3"}} {
			if _, refusal := s.publish("set", f, true); refusal == nil || !refusal.NeedsEdition() {
				t.Errorf("%v was published", f)
			}
		}
		if _, refusal := s.publish("set", files{"a": "1"}, false); readable != (refusal == nil) {
			t.Errorf("readable is %v, and the same file gets %v", readable, refusal)
		}
	}
}

func TestALinkIsPublishedOnlyAsAFileOfItsFolder(t *testing.T) {
	s := &site{t: t}
	report, _ := s.publish("set", files{
		"objects/x/key": "scan", "objects/note": "deep", "note": "top",
		"sub/relative": "->../objects/x/key", "absolute": "->/data/set/objects/x/key", "chain": "->sub/relative",
		"folder": "->objects/x", "through": "->folder/key", "up": "->folder/../note",
		"out": "->../private", "out and back": "->../set/note", "sibling": "->/data/set-2/note", "rooted": "->/note",
		"climbs": "->/data/set/../note", "loop": "->loop", "dangling": "->nothing",
	}, false)
	s.want(files{
		"set/objects/x/key": "scan", "set/objects/note": "deep", "set/note": "top",
		"set/sub/relative": "scan", "set/absolute": "scan", "set/chain": "scan", "set/through": "scan", "set/up": "deep",
	})
	if want := []string{"climbs", "dangling", "folder", "loop", "out", "out and back", "rooted", "sibling"}; !slices.Equal(report.LinksLeft.First, want) {
		t.Errorf("it names the links %q, want %q", report.LinksLeft.First, want)
	}
}
