package main

import (
	"encoding/binary"
	"log"
	"math/rand/v2"
	"slices"

	"github.com/auditmesh/auditmesh/experiments/internal/rig"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

// A record is the least that could be signed: slot (1 byte), outcome (1),
// author (2) and run (4), then the signature. Many travel in a frame, and are
// verified together.
const (
	bodyBytes    = 8
	recordBytes  = bodyBytes + len(keys.Signature{})
	frameRecords = 256
	rings        = 3
)

// gossiper spreads single signed records.
type gossiper struct {
	rig.Place
	*links
	keyed *meshtest.Mesh
	relay bool

	trial    rig.Trial
	seen     []bool   // by author and run
	kept     [][]byte // the evidence that an outsider would need
	count    int
	failures tally
}

func startDirect(place rig.Place) rig.Auditor {
	return &gossiper{Place: place, links: connect(place, everyone(place)), keyed: meshtest.New(place.N)}
}

// startFlood links each auditor to its neighbours in a few random rings.
func startFlood(place rig.Place) rig.Auditor {
	var near []int
	random := rand.New(rand.NewPCG(2, 2))
	for range rings {
		ring := random.Perm(place.N)
		i := slices.Index(ring, place.Seat)
		near = append(near, ring[(i+1)%place.N], ring[(i+place.N-1)%place.N])
	}
	slices.Sort(near)
	return &gossiper{Place: place, links: connect(place, slices.Compact(near)), keyed: meshtest.New(place.N), relay: true}
}

func (a *gossiper) Prepare(t rig.Trial) func() rig.Outcome {
	results := observe(t, a.Seat)
	a.trial, a.seen, a.kept, a.count, a.failures = t, make([]bool, a.N*t.Size), nil, 0, tally{}
	return func() rig.Outcome {
		for first := 0; first < t.Size; first += frameRecords {
			a.publish(first, results[first:min(first+frameRecords, t.Size)])
		}
		for a.count < len(a.seen) {
			a.hear(<-a.in)
		}
		return a.failures.outcome()
	}
}

func (a *gossiper) publish(first int, results []batch.Result) {
	data := make([]byte, 0, len(results)*recordBytes)
	for i, result := range results {
		body := binary.BigEndian.AppendUint16([]byte{byte(a.trial.Number), byte(result.End)}, uint16(a.Seat))
		body = binary.BigEndian.AppendUint32(body, uint32(first+i))
		signature := a.keyed.Auditors[a.Seat].Sign(mesh.Sum("record", body))
		data = append(append(data, body...), signature[:]...)
	}
	a.keep(data)
	a.broadcast(data, -1)
}

// hear drops repeats before it checks any signature.
func (a *gossiper) hear(f frame) {
	var claims []keys.Check
	fresh := f.data[:0]
	for record := range slices.Chunk(f.data, recordBytes) {
		if author, run := origin(record); record[0] == byte(a.trial.Number) && !a.seen[author*a.trial.Size+run] {
			claims = append(claims, keys.Check{
				Key:    a.keyed.Genesis.Charter.Roster[author].Keys.Sign,
				Digest: mesh.Sum("record", record[:bodyBytes]), Signature: keys.Signature(record[bodyBytes:]),
			})
			fresh = append(fresh, record...)
		}
	}
	if len(fresh) == 0 {
		return
	}
	if ok, _ := keys.VerifyAll(claims); !ok {
		log.Fatal("a record is forged")
	}
	if a.keep(fresh); a.relay {
		a.broadcast(fresh, f.from)
	}
}

func (a *gossiper) keep(records []byte) {
	a.kept = append(a.kept, records)
	for record := range slices.Chunk(records, recordBytes) {
		author, run := origin(record)
		a.seen[author*a.trial.Size+run], a.count = true, a.count+1
		if mesh.Outcome(record[1]).Failed() {
			a.failures.add(author, run)
		}
	}
}

func origin(record []byte) (author, run int) {
	return int(binary.BigEndian.Uint16(record[2:])), int(binary.BigEndian.Uint32(record[4:]))
}
