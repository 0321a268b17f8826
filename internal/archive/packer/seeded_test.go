package packer_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/archive/packer"
	"github.com/auditmesh/auditmesh/internal/archive/packer/packertest"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/group"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/format/stripe/stripetest"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// shardIndex returns the index in a shard's header, or -1 if data is no shard.
func shardIndex(data []byte) int {
	header, isShard := bytes.CutPrefix(data, []byte("\x01amshard"))
	if !isShard {
		return -1
	}
	r := wire.NewReader("shard", header)
	for range 3 { // K, N and the length
		r.Uint()
	}
	r.Fixed(new(mesh.Hash)[:])
	return int(r.Uint())
}

// The first provider that is read for a certain parity shard changes one byte of each parity shard that it takes.
// The shards are long enough for only the read-back to meet that byte.
func TestNoStripeIsListedWithParityThatWasNotReadBack(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, code := seeded(seed), packertest.Code
			providers := code.N + random.IntN(3)
			w := packertest.New(t, providers)
			w.Add("data", 100_000+random.IntN(50_000), 8+random.IntN(20_000))
			index, at := code.K+random.IntN(code.N-code.K), stripe.HeaderSize+random.IntN(stripe.CellSize)
			var mu sync.Mutex
			var spoilers []mesh.ProviderID
			w.Intercept(func(p mesh.ProviderID, _ http.ResponseWriter, r *http.Request) bool {
				id, notID := mesh.ParseItemID(path.Base(r.URL.Path))
				if notID != nil || !packertest.IsRead(r) {
					return false
				}
				mu.Lock()
				defer mu.Unlock()
				file := w.CopyPath(p, id)
				data, _ := os.ReadFile(file)
				if spoilers == nil && shardIndex(data) == index {
					spoilers = append(spoilers, p)
				}
				if slices.Contains(spoilers, p) && shardIndex(data) >= code.K && content.ID(data) == id {
					data[at]++
					if err := errors.Join(os.Chmod(file, 0o644), os.WriteFile(file, data, 0o644)); err != nil {
						t.Error(err)
					}
				}
				return false
			})
			got, err := w.TryPlace(t.Context(), packertest.Coded())
			w.Check(err)
			if providers > code.N {
				w.WantCoded(0)
			} else if got.Failed.Count == 0 || len(w.Stripes()) > 0 {
				t.Errorf("with no other home, place reports %+v", got)
			}
		})
	}
}

// Private files come, change and go, and are stored whole, converted or coded. What leaves the archive is what providers hold, and the signed changes.
func TestNoHistoryLetsAPrivateFilesBytesHashOrNameLeaveTheArchive(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w, random, ada := packertest.New(t, 5), seeded(seed), meshtest.Key("ada")
			w.Fetcher = w.How.Fetcher
			trial, err := group.New("trial")
			w.Check(err)
			w.Check(w.CreateGroup(trial, group.NewMember("ada", ada)))
			public := w.Add("open", 5000)[0]
			var secrets [][]byte
			for _, request := range []packer.Request{{}, {Coding: packertest.Coded().Coding, Convert: true}, {}} {
				for range 1 + random.IntN(3) {
					name := fmt.Sprint("letter-of-patient-", random.IntN(4))
					data := stripetest.Bytes(random.Uint64(), 24+random.IntN(1<<random.IntN(20)))
					id, sum := w.Write("ward/"+name, data), sha256.Sum256(data)
					secrets = append(secrets, []byte(name), data[:12], data[len(data)-12:], id[:16], []byte(id.String()), sum[:], []byte(hex.EncodeToString(sum[:])))
					if random.IntN(4) == 0 {
						w.Write("ward/twins/"+name, data)
					}
				}
				_, err := files.Import(t.Context(), w.Archive, w.DataPath("ward"), files.Importing{Private: "trial", Member: ada})
				w.Check(err)
				w.Place(request)
				w.Check(os.RemoveAll(w.DataPath("ward/twins")))
			}

			outside := contentsOf(w, w.Path("catalog/changes"))
			for p := range w.Hosts {
				outside = append(outside, contentsOf(w, w.StoreDir(mesh.ProviderID(p)))...)
			}
			if len(w.Stripes()) < 2 || !bytes.Contains(outside, public[:]) || !bytes.Contains(outside, w.Bytes[public]) {
				t.Fatalf("the search misses the public file, or there are only %d stripes", len(w.Stripes()))
			}
			for _, secret := range secrets {
				if bytes.Contains(outside, secret) {
					t.Errorf("%q has left the archive", secret)
				}
			}
		})
	}
}

// contentsOf returns the paths and the bytes of all files under a folder, joined.
func contentsOf(w *packertest.World, folder string) (all []byte) {
	w.Check(filepath.WalkDir(folder, func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(name)
		all = append(append(all, name...), data...)
		return err
	}))
	return all
}
