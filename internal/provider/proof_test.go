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
	"os"
	"path"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/provider/aside"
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

func startVolunteer(t *testing.T, seed uint64) *volunteer {
	v := &volunteer{owning: startOwning(t), random: rand.New(rand.NewPCG(seed, 0)), root: t.TempDir(), places: []int{0, 1, 2}}
	for disk := range v.places {
		files := map[string][]byte{"README": randomBytes(90, 100), "LICENSE": randomBytes(byte(91+min(disk, 1)), 100)}
		for part := range filesPerDisk {
			data := randomBytes(byte(len(v.data)), 3000+47_000*part)
			files[fmt.Sprint("part-", part)] = data
			v.list(data)
		}
		writeFiles(t, v.place(disk), files)
	}
	_, err := hashing.Run(t.Context(), v.hashConfig(v.root))
	check(t, err)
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

// challengeAnywhere returns the worst that a challenge of a copy meets, at its start or where a bad backup differs.
func (d *daemon) challengeAnywhere(data []byte) mesh.Outcome {
	worst := mesh.Pass
	for _, offset := range []int{0, len(data) * 2 / 3} {
		if _, got, _ := fetcher.Challenge(d.t.Context(), d.source, content.ID(data), uint64(len(data)), uint64(offset), 1); got != mesh.Pass && worst != mesh.BadData {
			worst = got
		}
	}
	return worst
}

func TestTheStatementHasJustTheCopiesThatAreNotServedAndNoneIsCalledLost(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			v := startVolunteer(t, seed)
			var history []string
			epoch := func() {
				for i, data := range v.data {
					if v.challengeAnywhere(data) == mesh.BadData {
						t.Fatalf("a challenge would get copy %d marked lost, after %q", i, history)
					}
					v.settle(data)
				}
				v.nextEpoch()
				stated := v.stated()
				for i, data := range v.data {
					disk := (i - uploaded) / filesPerDisk
					served := v.intact(i) && (i < uploaded || v.places[disk] == disk)
					if slices.Contains(stated, v.id(i)) == served || v.passesChallenge(data) != served {
						t.Fatalf("copy %d: in place and intact is %t, and the statement or a challenge says otherwise, after %q", i, served, history)
					}
				}
			}
			for range 20 {
				history = append(history, v.disturb())
				epoch()
			}
			v.mount([]int{0, 1, 2})
			epoch()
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

func TestADamagedCopyIsWithheldUntilItHasBeenReadWhole(t *testing.T) {
	o := startOwning(t)
	o.remove(0)
	o.serves(o.data[0])
	o.expectStated("once it is deleted", o.id(0))
	path, backup := o.inStore(content.ItemPath(o.id(0))), slices.Clone(o.data[0])
	backup[40_000]++
	o.crash()
	check(t, os.WriteFile(path, backup, 0o644))
	for _, when := range []string{"back from a bad backup", "after a restart"} {
		if o.expectStated(when, o.id(0)); o.passesChallenge(o.data[0]) {
			t.Errorf("%s, it could be restored", when)
		}
		o.crash()
	}
	if sound, _ := fetcher.Read(t.Context(), io.Discard, o.source, o.id(0), 50_000, 0, 50_000); sound != 2*content.GroupSize {
		t.Errorf("a download saves %d bytes of it", sound)
	}
	check(t, os.WriteFile(path, o.data[0], 0o644))
	if o.passesChallenge(o.data[0]) {
		t.Error("it is served before it has been read")
	}
	if o.expectStated("once it is mended"); !o.passesChallenge(o.data[0]) {
		t.Error("it is still withheld")
	}
}

func TestACopyThatWasOnlyAbsentIsServedAsSoonAsItIsBack(t *testing.T) {
	o, data := startOwning(t), randomBytes(9, 50_000)
	plugIn := unplugFolderOf(t, o.hashBeside(data))
	id := o.list(data)
	o.nextEpoch()
	o.expectStated("while its disk is unplugged", id)
	if plugIn(); !o.passesChallenge(data) {
		t.Error("it waits to be read whole")
	}
}

// An earlier release had to tell each of these from a loss, and guessed wrong or never admitted it.
func TestEveryKindOfAbsenceIsStatedAndNoneIsCalledLost(t *testing.T) {
	fanOf := func(o *owning, data []byte) string {
		return o.inStore(path.Dir(content.ItemPath(content.ID(data))))
	}
	for name, takeAway := range map[string]func(*owning, []byte){
		"a duplicate's folder is moved, and the linked file deleted": func(o *owning, data []byte) {
			spare, linked := o.hashBeside(data), o.hashBeside(data)
			check(t, errors.Join(os.Rename(filepath.Dir(spare), filepath.Join(t.TempDir(), "moved")), os.Remove(linked)))
		},
		"the old disk is taken out after a move, and the new file deleted": func(o *owning, data []byte) {
			old, moved := o.hashBeside(data), o.hashBeside(data)
			unplugFolderOf(t, old)
			check(t, os.Remove(moved))
		},
		"an older clone of a fan's disk is mounted": func(o *owning, data []byte) {
			o.add(data)
			clone := filepath.Join(t.TempDir(), "clone")
			check(t, os.CopyFS(clone, os.DirFS(fanOf(o, data))))
			check(t, os.Remove(filepath.Join(clone, aside.OwnDir, content.ID(data).String())))
			swap(t, clone, fanOf(o, data))
		},
		"a pool lacks one of its disks": func(o *owning, data []byte) {
			check(t, os.Rename(o.inStore(content.ItemPath(o.add(data).ID)), filepath.Join(t.TempDir(), "unmounted")))
		},
		"another disk has a file of the same name": func(o *owning, data []byte) {
			check(t, os.WriteFile(o.hashBeside(data), randomBytes(10, len(data)), 0o644))
		},
	} {
		o, data := startOwning(t), randomBytes(9, 50_000)
		takeAway(o, data)
		id := o.list(data)
		if got := o.challengeAnywhere(data); got != mesh.NoAnswer {
			t.Errorf("%s: a challenge gives %v", name, got)
		}
		o.settle(data)
		o.nextEpoch()
		o.expectStated(name, id)
	}
}

// Under rules 6, a forgotten daemon of an earlier release may admit copies of which some are absent here too.
func TestADaemonConfirmsNoAdmission(t *testing.T) {
	o := startOwning(t)
	o.remove(0)
	testing := fetcher.Testing(&batch.Admission{Items: []mesh.ItemID{o.id(0), o.id(1)}})
	if _, _, err := testing.Challenge(t.Context(), o.source, o.id(0), 50_000, 0, 1); !errors.Is(err, fetch.ErrDisowned) {
		t.Errorf("got %v", err)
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

func TestACopyWithAnUnreadableBlockIsStatedAndWithheld(t *testing.T) {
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
	o := d.follow(&fakeVerdicts{Duty: Duty{Epoch: 1}})
	o.list(data)
	if got := d.serves(data); got != mesh.NoAnswer {
		t.Errorf("a download gives %v", got)
	}
	if o.expectStated("after the download", id); d.passesChallenge(data) {
		t.Error("a sample of it passes")
	}
}

func TestADaemonsAnswersSayWhoseTheyAreAndAreNotCached(t *testing.T) {
	d, data := start(t, nil), randomBytes(1, 50_000)
	damaged, missing := d.add(data).ID, mesh.ItemID{1}
	d.overwrite(content.ItemPath(damaged), 4990)
	small := d.add(randomBytes(2, 5000)).ID
	d.overwrite(content.ItemPath(small), 4990)
	for target, want := range map[string]string{
		string(content.AppendRead(nil, small, content.Range{Offset: 5000, Length: 5000})):     small.String(),
		string(content.AppendRead(nil, small, content.Range{Length: 5000})):                   small.String(), // filler would tell the file's length
		string(content.AppendRead(nil, missing, content.Range{Length: 5000})):                 missing.String(),
		string(content.AppendRead(nil, missing, content.Range{Length: 4096})):                 "", // it may be a challenge
		string(content.AppendRead(nil, damaged, content.Range{Offset: 50_000, Length: 5000})): damaged.String(),
		string(content.AppendRead(nil, damaged, content.Range{Length: 5000})):                 "", // 200, with filler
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
		if _, got, err := fetcher.Challenge(t.Context(), fetch.Source{URL: d.source.URL, Key: provider.Public().Sign}, mesh.ItemID{1}, 5000, 0, 5000); got != want {
			t.Errorf("got %v (%v), want %v", got, err, want)
		}
	}
}
