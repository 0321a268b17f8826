package provider

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
	"github.com/auditmesh/auditmesh/internal/provider/hashing"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
)

// settle has a read meet any trouble with data, and waits for the tree files that are then built.
func (d *daemon) settle(data []byte) {
	d.serves(data)
	d.awaitRebuilds()
}

func (d *daemon) awaitRebuilds() {
	d.rebuilds.mu.Lock()
	attempts := maps.Clone(d.rebuilds.pending)
	d.rebuilds.mu.Unlock()
	for _, attempt := range attempts {
		<-attempt.done
	}
}

// passesChallenge reports whether the first chunk of data is served.
func (d *daemon) passesChallenge(data []byte) bool {
	_, outcome, _ := fetcher.Challenge(d.t.Context(), d.source, content.ID(data), uint64(len(data)), 0, 1)
	return outcome == mesh.Pass
}

// volunteer is a daemon with uploads and three hashed disks, whose files have equal names and share some bytes.
type volunteer struct {
	*owning
	random *rand.Rand
	root   string
	places []int // the disk that is mounted at each place, or -1
}

const (
	uploaded     = 4 // of a volunteer's copies, the first
	filesPerDisk = 2
)

func startVolunteer(t *testing.T, seed uint64, stamps bool) *volunteer {
	v := &volunteer{owning: startOwning(t), random: rand.New(rand.NewPCG(seed, 0)), root: t.TempDir(), places: []int{0, 1, 2}}
	for disk := range v.places {
		files := map[string][]byte{"README": randomBytes(90, 100), "LICENSE": randomBytes(byte(91+min(disk, 1)), 100)}
		for part := range filesPerDisk {
			data := randomBytes(byte(len(v.data)), 3000+47_000*part)
			files[fmt.Sprint("part-", part)], v.data = data, append(v.data, data)
			v.placed = append(v.placed, catalog.Placement{Item: content.ID(data), Size: uint64(len(data))})
		}
		writeFiles(t, v.place(disk), files)
	}
	_, err := hashing.Run(t.Context(), v.hashConfig(v.root))
	check(t, err)
	for i := uploaded; i < len(v.data) && !stamps; i++ {
		check(t, os.WriteFile(v.sourceNote(v.id(i)), []byte(unstamped), 0o644))
	}
	v.Duty.Catalog, v.Duty.Copies = 2, uint64(len(v.data))
	return v
}

func (v *volunteer) place(i int) string { return fmt.Sprint(v.root, "/place-", i) }

// diskPath returns where a disk is, mounted or not.
func (v *volunteer) diskPath(disk int) string {
	if at := slices.Index(v.places, disk); at >= 0 {
		return v.place(at)
	}
	return fmt.Sprint(v.root, "/unmounted-", disk)
}

// mount puts disks at places, and leaves a bare folder at the others.
func (v *volunteer) mount(places []int) {
	move := func(to []int) {
		var from []string
		for disk := range v.places {
			from = append(from, v.diskPath(disk))
		}
		v.places = to
		for disk := range v.places {
			if from[disk] != v.diskPath(disk) {
				check(v.t, errors.Join(fault.IgnoreMissing(os.Remove(v.diskPath(disk))), os.Rename(from[disk], v.diskPath(disk))))
			}
		}
	}
	move([]int{-1, -1, -1})
	move(places)
	for at := range places {
		check(v.t, os.MkdirAll(v.place(at), 0o755))
	}
}

func (v *volunteer) file(i int) string {
	if i < uploaded {
		return v.inStore(content.ItemPath(v.id(i)))
	}
	return fmt.Sprint(v.diskPath((i-uploaded)/filesPerDisk), "/part-", (i-uploaded)%filesPerDisk)
}

func (v *volunteer) intact(i int) bool {
	found, _ := os.ReadFile(v.file(i))
	return bytes.Equal(found, v.data[i])
}

// disturb makes one random change, and names it.
func (v *volunteer) disturb() string {
	v.awaitRebuilds() // a tree file that is still being built would race with the change
	i := v.random.IntN(len(v.data))
	write := func(path string, data []byte) { check(v.t, fault.IgnoreMissing(os.WriteFile(path, data, 0o644))) }
	switch tree := v.inStore(content.TreePath(v.id(i))); v.random.IntN(9) {
	case 0:
		check(v.t, fault.IgnoreMissing(os.Remove(v.file(i))))
		return fmt.Sprint("delete ", i)
	case 1:
		damaged := slices.Clone(v.data[i])
		damaged[len(damaged)*2/3]++
		write(v.file(i), damaged)
		return fmt.Sprint("bad backup of ", i)
	case 2, 3:
		write(v.file(i), v.data[i])
		return fmt.Sprint("restore ", i)
	case 4:
		v.rebuilds.reading.Lock() // a health check can begin a rebuild at any moment
		defer v.rebuilds.reading.Unlock()
		check(v.t, os.RemoveAll(v.inStore(storage.TreesDir)))
		return "delete the trees"
	case 5:
		if hashes, err := os.ReadFile(tree); err == nil {
			hashes[v.random.IntN(len(hashes))]++
			write(tree, hashes)
		}
		return fmt.Sprint("damage the tree of ", i)
	case 6:
		places := v.random.Perm(3)
		places[v.random.IntN(3)] = -1
		v.mount(places)
	case 7:
		v.mount([]int{0, 1, 2})
	default:
		v.crash()
		return "restart"
	}
	return fmt.Sprint("mount ", v.places)
}

func TestOnlyACopyWhoseBytesAreGoneIsCalledLost(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			stamps := seed%3 > 0
			v, listed := startVolunteer(t, seed, stamps), map[mesh.ItemID]bool{}
			unmended := map[int]bool{} // listed as lost, and never intact since
			var history []string
			epoch := func() {
				var marked []mesh.ItemID
				for i := range v.data {
					if unmended[i] = unmended[i] && !v.intact(i); unmended[i] && v.passesChallenge(v.data[i]) {
						t.Fatalf("copy %d could be restored, after %q", i, history)
					}
					if v.settle(v.data[i]); v.intact(i) && v.serves(v.data[i]) == mesh.BadData {
						t.Fatalf("a read calls the intact copy %d lost, after %q", i, history)
					}
					if listed[v.id(i)] {
						marked = append(marked, v.id(i))
					}
				}
				v.nextEpoch(marked...)
				clear(v.admitter.retryAt)
				v.admitted, v.withdrawn = nil, nil
				for range 3 {
					check(t, v.admitter.step(t.Context()))
				}
				for i := range v.data {
					admitted, withdrawn := slices.Contains(v.admitted, v.id(i)), slices.Contains(v.withdrawn, v.id(i))
					if admitted && v.intact(i) || withdrawn && !v.intact(i) {
						t.Fatalf("copy %d: admitted %t and withdrawn %t, after %q", i, admitted, withdrawn, history)
					}
					listed[v.id(i)], unmended[i] = (listed[v.id(i)] || admitted) && !withdrawn, unmended[i] || admitted
				}
			}
			for range 20 {
				history = append(history, v.disturb())
				epoch()
			}
			v.mount([]int{0, 1, 2})
			epoch()
			epoch()
			for i, data := range v.data {
				provable := stamps || i < uploaded
				if v.intact(i) && (listed[v.id(i)] || !v.passesChallenge(data)) || !v.intact(i) && provable && !listed[v.id(i)] {
					t.Errorf("copy %d: intact %t and listed as lost %t, after %q", i, v.intact(i), listed[v.id(i)], history)
				}
			}
		})
	}
}

func TestATreeFileThatIsGoneOrWrongIsBuiltAgain(t *testing.T) {
	data := randomBytes(1, 3<<20)
	tree := content.TreePath(content.ID(data))
	for name, damage := range map[string]func(*daemon){
		"hash":      func(d *daemon) { d.overwrite(tree, 3000) },
		"header":    func(d *daemon) { d.overwrite(tree, 8) },
		"length":    func(d *daemon) { check(t, os.Truncate(d.inStore(tree), 100)) },
		"no file":   func(d *daemon) { check(t, os.Remove(d.inStore(tree))) },
		"no folder": func(d *daemon) { check(t, os.RemoveAll(d.inStore(storage.TreesDir))) },
	} {
		d := start(t, nil)
		d.add(data)
		damage(d)
		if got := d.serves(data); got == mesh.BadData || d.lost(data) == "lost" {
			t.Errorf("%s: a read gives %v, and the copy is %s", name, got, d.lost(data))
		}
		d.settle(data)
		d.expect(name, data, mesh.Pass, "intact", true)
	}
	s3, d := startBucket(t, data)
	s3.set(tree, nil)
	d.settle(data)
	d.expect("in a bucket", data, mesh.Pass, "intact", true)
}

func TestALostCopyIsWithheldUntilItHasBeenReadWhole(t *testing.T) {
	o := startOwning(t)
	o.remove(0)
	o.serves(o.data[0])
	o.expectAdmitted("once it is deleted", o.id(0))
	path, backup := o.inStore(content.ItemPath(o.id(0))), slices.Clone(o.data[0])
	backup[40_000]++
	check(t, os.WriteFile(path, backup, 0o644))
	for _, when := range []string{"back from a bad backup", "after a restart"} {
		if o.passesChallenge(o.data[0]) {
			t.Errorf("%s, it could be restored", when)
		}
		o.crash()
	}
	o.nextEpoch(o.id(0))
	o.expectAdmitted("once it has been read", o.id(0))
	if sound, _ := fetcher.Read(t.Context(), io.Discard, o.source, o.id(0), 50_000, 0, 50_000); sound != 2*content.GroupSize || len(o.withdrawn) > 0 {
		t.Errorf("a download saves %d bytes of it, and %d copies are withdrawn", sound, len(o.withdrawn))
	}
	check(t, os.WriteFile(path, o.data[0], 0o644))
	if o.passesChallenge(o.data[0]) {
		t.Error("it is served before it has been read")
	}
	if o.expectAdmitted("once it is mended"); !o.passesChallenge(o.data[0]) || !slices.Equal(o.withdrawn, []mesh.ItemID{o.id(0)}) {
		t.Errorf("it is still withheld, or %v is withdrawn", o.withdrawn)
	}
}

func TestADaemonAdmitsNothingWhileAnotherServerAnswersAtItsAddress(t *testing.T) {
	moved := start(t, nil)
	moved.add([]byte("the new machine's"))
	tunnel := httptest.NewServer(http.NotFoundHandler())
	defer tunnel.Close()
	for address, mayBeOurs := range map[string]bool{moved.source.URL: false, tunnel.URL: true} {
		for _, confirmed := range []bool{false, true} {
			o := startOwning(t)
			o.address, o.confirmed = address, confirmed
			o.remove(0)
			o.nextEpoch(o.id(1))
			err := errors.Join(o.admitter.step(t.Context()), o.admitter.step(t.Context()))
			if _, reported := o.reported[o.id(0)]; err == nil || len(o.admitted) > 0 || reported != mayBeOurs || (len(o.withdrawn) > 0) != (mayBeOurs && confirmed) {
				t.Errorf("admitted %v, withdrew %v and reported %v: %v", o.admitted, o.withdrawn, o.reported, err)
			}
		}
	}
}

func TestADaemonThatCannotReachItsOwnAddressAdmitsAndWithdraws(t *testing.T) {
	router := httptest.NewServer(nil)
	router.Close()
	o := startOwning(t)
	o.address = router.URL
	o.remove(0)
	o.nextEpoch(o.id(1))
	if o.expectAdmitted("without hairpinning", o.id(0)); !slices.Equal(o.withdrawn, []mesh.ItemID{o.id(1)}) {
		t.Errorf("withdrew %v", o.withdrawn)
	}
}

// badBlock fails each read that touches one byte, as a whole.
type badBlock struct {
	io.ReaderAt
	at int64
}

func (b badBlock) ReadAt(p []byte, offset int64) (int, error) {
	if offset <= b.at && b.at < offset+int64(len(p)) {
		return 0, fault.Unreadable(syscall.EBADF) // as a folder reports an error from the system
	}
	return b.ReaderAt.ReadAt(p, offset)
}

func TestAnUnreadableBlockIsReportedAndNeverAdmitted(t *testing.T) {
	const size, bad = 1 << 20, 700_000
	data := randomBytes(1, size)
	id, item := content.InMemory(data)
	item.Data = badBlock{item.Data, bad}
	d := start(t, func(c *Config) {
		c.Store = storage.Lent(func(asked mesh.ItemID) (content.Item, error) {
			if asked != id {
				return content.Item{}, fs.ErrNotExist
			}
			return item, nil
		})
	})
	listed := &fakeVerdicts{Duty: Duty{Epoch: 1, Catalog: 1}, placed: []catalog.Placement{{Item: id, Size: size}}, reported: map[mesh.ItemID]uint64{}, address: d.source.URL}
	a := d.newAdmitter(listed, mesh.NewSchedule(time.Now().Add(-90*time.Minute), time.Hour), d.config.Log)
	if got := d.serves(data); got != mesh.NoAnswer {
		t.Errorf("a download gives %v", got)
	}
	check(t, a.step(t.Context()))
	if at := listed.reported[id]; len(listed.admitted) > 0 || at != bad-bad%content.GroupSize {
		t.Errorf("admitted %v, and reported byte %d", listed.admitted, at)
	}
}

func TestADaemonsAnswersSayWhoseTheyAreAndAreNotCached(t *testing.T) {
	d, data := start(t, nil), randomBytes(1, 50_000)
	damaged, missing := d.add(data).ID, mesh.ItemID{1}
	d.overwrite(content.ItemPath(damaged), 4990)
	small := d.add(randomBytes(2, 5000)).ID
	d.overwrite(content.ItemPath(small), 4990)
	for target, want := range map[string]string{
		string(content.AppendRead(nil, small, content.Range{Offset: 5000, Length: 1})):     small.String(),
		string(content.AppendRead(nil, small, content.Range{Length: 5000})):                small.String(), // filler would tell the file's length
		string(content.AppendRead(nil, missing, content.Range{Length: 1})):                 missing.String(),
		string(content.AppendRead(nil, damaged, content.Range{Offset: 50_000, Length: 1})): damaged.String(),
		string(content.AppendRead(nil, damaged, content.Range{Length: 5000})):              "", // 200, with filler
	} {
		answer, err := http.Get(d.source.URL + target) //nolint:noctx // the server is the test's
		check(t, err)
		_ = answer.Body.Close()
		if answer.Header.Get(content.MissingHeader) != want || answer.Header.Get("Cache-Control") != "no-store" {
			t.Errorf("%s: %s, with %v", target, answer.Status, answer.Header)
		}
	}
}

func TestAnotherProvidersDaemonCannotCallACopyMissing(t *testing.T) {
	d := start(t, nil)
	d.add([]byte("its own"))
	for provider, want := range map[*keys.Secret]mesh.Outcome{own: mesh.BadData, stranger: mesh.NoAnswer} {
		if _, got, err := fetcher.Challenge(t.Context(), fetch.Source{URL: d.source.URL, Key: provider.Public().Sign}, mesh.ItemID{1}, 1, 0, 1); got != want {
			t.Errorf("got %v (%v), want %v", got, err, want)
		}
	}
}
