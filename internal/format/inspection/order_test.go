package inspection

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"lukechampine.com/blake3"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

var daemon = meshtest.Key("daemon").Public().Sign

// largest returns an order whose numbers take the most bytes.
func largest(kind Kind) *Order {
	o := &Order{Kind: kind, Size: content.MaxSize, Offset: content.MaxSize / 2, Length: content.MaxSize / 2, Issued: time.UnixMilli(1 << 43), Lasts: Life}
	if kind == Witness {
		o.Target = Target{URL: "http://attic.example", Stock: true, Key: daemon}
	}
	o.Sign(meshtest.Key("archive"), mesh.Hash{1}, daemon)
	return o
}

func TestEveryByteOfAnOrderIsSigned(t *testing.T) {
	for kind := Pause; kind <= Witness; kind++ {
		data := largest(kind).Encode()
		if o, err := Parse(data); err != nil || *o != *largest(kind) || !o.SignedFor(mesh.Hash{1}, daemon) {
			t.Fatalf("an order to %v reads as %+v: %v", kind, o, err)
		}
		for i := range data {
			changed := bytes.Clone(data)
			changed[i] ^= 1
			if o, err := Parse(changed); err == nil && o.SignedFor(mesh.Hash{1}, daemon) {
				t.Errorf("byte %d of an order to %v can be changed", i, kind)
			}
		}
	}
}

func TestAnOrderFitsItsHeader(t *testing.T) {
	if o, err := ParseText(largest(Read).Text()); err != nil || *o != *largest(Read) {
		t.Errorf("got %+v: %v", o, err)
	}
}

func TestOnlyAKeyThatMayInspectBinds(t *testing.T) {
	charter, o := meshtest.New(4).Genesis.Charter, largest(Pause)
	for rights, binds := range map[mesh.Rights]bool{mesh.MayInspect: true, mesh.AllRights &^ mesh.MayInspect: false} {
		charter.SetAuthority(mesh.Authority{Working: []mesh.WorkingKey{{Name: "lab", Key: o.Key, Rights: rights}}})
		if o.Binds(charter, mesh.Hash{1}, daemon) != binds {
			t.Errorf("with rights %b it binds: %v", rights, !binds)
		}
	}
}

// The daemon's clock is off by up to 20 s and the auditor's by 10, and a relay holds the order back as it likes.
func TestAuditorsExcuseEveryPauseThatADaemonObeys(t *testing.T) {
	const answer = 5 * time.Second
	random := rand.New(rand.NewPCG(1, 2))
	upTo := func(d time.Duration) time.Duration { return time.Duration(random.Int64N(int64(d) + 1)) }
	for range 100_000 {
		o := Order{Kind: Pause, Issued: time.Unix(1e9, 0), Lasts: upTo(8 * answer)}
		arrival := o.Issued.Add(upTo(time.Minute))
		if !o.Fresh(arrival.Add(upTo(8*answer)-4*answer), answer) {
			continue
		}
		if seen := arrival.Add(upTo(o.Lasts) + upTo(answer) + upTo(4*answer) - 2*answer); !o.Excuses(o.Item, seen, answer) {
			t.Fatalf("a pause of %v that arrived after %v is not excused after %v", o.Lasts, arrival.Sub(o.Issued), seen.Sub(o.Issued))
		}
	}
}

func TestAListHasTheKeyedHashOfEachBlock(t *testing.T) {
	data, key := make([]byte, 3*content.GroupSize+5), mesh.Hash{7}
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	for _, blocks := range []Blocks{HashBlocks, WitnessBlocks} {
		var want []byte
		for at := uint64(0); at < uint64(len(data)); at += blocks.Size {
			h := blake3.New(32, key[:])
			_, _ = h.Write(data[at:min(at+blocks.Size, uint64(len(data)))])
			want = append(want, h.Sum(nil)[:blocks.Digest]...)
		}
		list := blocks.Under(key)
		for at := 0; at < len(data); at += 5000 {
			_, _ = list.Write(data[at:min(at+5000, len(data))])
		}
		if got := list.Digests(); !bytes.Equal(got, want) || uint64(len(got)) != blocks.Count(uint64(len(data)))*blocks.Digest {
			t.Errorf("blocks of %d give %x, want %x", blocks.Size, got, want)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(largest(Pause).Encode())
	f.Add(largest(Witness).Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if o, err := Parse(data); err == nil && !bytes.Equal(o.Encode(), data) {
			t.Errorf("%x has a second encoding", data)
		}
	})
}

func BenchmarkKeyedHash(b *testing.B) {
	data := make([]byte, 16<<20)
	b.SetBytes(int64(len(data)))
	for b.Loop() {
		_, _ = HashBlocks.Under(mesh.Hash{1}).Write(data)
	}
}

func BenchmarkForgedOrder(b *testing.B) {
	m, o := meshtest.New(4), largest(Pause)
	o.Sign(m.Archive, mesh.Hash{2}, daemon)
	data := o.Encode()
	for b.Loop() {
		if o, err := Parse(data); err != nil || o.Binds(m.Genesis.Charter, mesh.Hash{1}, daemon) {
			b.Fatal("it binds: ", err)
		}
	}
}
