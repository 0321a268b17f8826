package job

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

const (
	// MaxDelay is how many epochs after its job a record may be due.
	MaxDelay = 32
	// LateEpochs is how many epochs after it was due a record may still count, if
	// no verdict has counted it. That needs rules 3.
	LateEpochs = 2
	// CountedWithin is how many epochs after its job a record can count at all. Under
	// the revised rules it may be late for all of them.
	CountedWithin = MaxDelay + LateEpochs
	// MaxRecordBytes bounds one encoded record. A usual one has about 190
	// bytes, and 47 more if it is the first in its list with its program.
	MaxRecordBytes = 320 + 2*MaxArgBytes + 3*MaxFieldBytes
)

// Record is the evidence of one finished job.
//
// The provider's signature makes it answerable for the result. The client's
// shows that an authorized party wanted the job and got this very result, so a
// provider cannot invent work. It also names the epoch in which the record is
// due. Verdicts remember it for as long as it could count, so nobody can have it paid again.
type Record struct {
	Job
	Result            Digest         `json:"result"`
	ResultFields      wire.Fields    `json:"result_fields,omitzero"` // signed with the result
	ProviderSignature keys.Signature `json:"provider_signature"`
	Due               mesh.Epoch     `json:"due"` // the first epoch whose input set may count it
	ClientSignature   keys.Signature `json:"client_signature"`
}

// Sign returns a provider's record of a result, not yet countersigned.
func Sign(provider *keys.Secret, meshID mesh.Hash, j Job, result Digest) Record {
	return SignWith(provider, meshID, j, result, wire.Fields{})
}

// SignWith is Sign for a result that has fields. Only a tagged job keeps them.
func SignWith(provider *keys.Secret, meshID mesh.Hash, j Job, result Digest, fields wire.Fields) Record {
	rec := Record{Job: j, Result: result, Due: j.Epoch}
	if j.Tagged {
		rec.ResultFields = fields
	}
	rec.ProviderSignature = provider.Sign(rec.providerDigest(meshID))
	return rec
}

// Countersign completes a record whose provider's signature the client has
// verified. The client picks due once it has the result, so a provider cannot
// dodge a re-run by stalling past a cutoff.
func (rec *Record) Countersign(client *keys.Secret, meshID mesh.Hash, due mesh.Epoch) error {
	if due < rec.Epoch || due-rec.Epoch > MaxDelay {
		return fmt.Errorf("a job of epoch %d cannot be recorded in epoch %d", rec.Epoch, due)
	}
	rec.Due = due
	rec.ClientSignature = client.Sign(rec.clientDigest(meshID))
	return nil
}

func (rec Record) providerDigest(meshID mesh.Hash) mesh.Hash {
	id := rec.ID()
	var fields wire.Writer
	rec.writeFields(&fields, rec.ResultFields)
	return mesh.Sum("job record", meshID[:], id[:], rec.Result[:], fields.Buf)
}

func (rec Record) clientDigest(meshID mesh.Hash) mesh.Hash {
	signed := rec.providerDigest(meshID)
	return mesh.Sum("job countersignature", signed[:], rec.ProviderSignature[:], binary.AppendUvarint(nil, uint64(rec.Due)))
}

// VerifyProvider reports whether the provider with this key signed the result.
// Check it before holding a wrong result against that provider.
func (rec Record) VerifyProvider(meshID mesh.Hash, key keys.SignKey) bool {
	// A provider with no key has zeros, under which anyone can sign.
	return key != keys.SignKey{} && key.Verify(rec.providerDigest(meshID), rec.ProviderSignature)
}

// VerifyClient reports whether one of clients countersigned the record.
func (rec Record) VerifyClient(meshID mesh.Hash, clients Clients) bool {
	claim, ok := rec.ClientClaim(meshID, clients)
	return ok && claim.Key.Verify(claim.Digest, claim.Signature)
}

// ClientClaim returns what VerifyClient checks, for keys.VerifyAll, or false
// if the record names none of clients.
func (rec Record) ClientClaim(meshID mesh.Hash, clients Clients) (keys.Check, bool) {
	key, ok := clients[rec.Client]
	return keys.Check{Key: key, Digest: rec.clientDigest(meshID), Signature: rec.ClientSignature}, ok
}

// Clients holds the keys that may submit jobs.
type Clients map[ClientTag]keys.SignKey

// MaySubmit reports whether a key is among a charter's clients, or is its archive's main key. The
// archive's other working keys may upload, but no verdict would count their jobs.
func MaySubmit(charter *mesh.Charter, key keys.SignKey) bool {
	return key == charter.Archive || slices.ContainsFunc(charter.Clients, func(c mesh.Client) bool { return c.Key == key })
}

// ClientsOf indexes a charter's clients and its archive. If keys share a tag,
// the archive's wins, and then the one listed first.
func ClientsOf(charter *mesh.Charter) Clients {
	clients := make(Clients, len(charter.Clients)+1)
	for i := len(charter.Clients) - 1; i >= 0; i-- {
		clients[Tag(charter.Clients[i].Key)] = charter.Clients[i].Key
	}
	clients[Tag(charter.Archive)] = charter.Archive
	return clients
}

// AppendRecords appends a counted list to w, inside a format that has its own
// version. Each record starts with the number of its program in order of first
// use, and the program itself follows only that first time. For a tagged program
// the number is then one higher, which no reader of version 1 accepts.
func AppendRecords(w *wire.Writer, records []Record) {
	w.Count(len(records))
	numbers := make(map[Program]int)
	for _, rec := range records {
		if n, seen := numbers[rec.Program]; seen {
			w.Count(n)
		} else {
			w.Uint(uint64(len(numbers)) + rec.version() - plainVersion)
			numbers[rec.Program] = len(numbers)
			rec.Program.write(w)
		}
		rec.write(w)
		w.Fixed(rec.Result[:])
		rec.writeFields(w, rec.ResultFields)
		w.Fixed(rec.ProviderSignature[:])
		w.Uint(uint64(rec.Due - rec.Epoch))
		w.Fixed(rec.ClientSignature[:])
	}
}

// ReadRecords reads a list of at most limit records. It checks no signature.
func ReadRecords(r *wire.Reader, limit int) (records []Record) {
	count := r.Count(limit)
	records = slices.Grow(records, count)
	if readList(r, count, func(rec Record) { records = append(records, rec) }); r.Err() != nil {
		return nil
	}
	return records
}

// SkipRecords checks a list as ReadRecords does, and keeps nothing. It returns its length, and whether any job is tagged.
func SkipRecords(r *wire.Reader, limit int) (count int, tagged bool) {
	count = r.Count(limit)
	readList(r, count, func(rec Record) { tagged = tagged || rec.Tagged })
	return count, tagged
}

func readList(r *wire.Reader, count int, visit func(Record)) {
	var programs []Program
	seen := make(map[Program]bool)
	for i := 0; i < count && r.Err() == nil; i++ {
		next := uint64(len(programs))
		n := r.UintUpTo(next + 1)
		if n >= next {
			p := readProgram(r, n > next)
			if seen[p] {
				r.Failf("a job program is written twice")
			}
			programs, seen[p] = append(programs, p), true
		}
		rec := Record{Job: readJob(r, programs[min(n, next)])}
		r.Fixed(rec.Result[:])
		rec.ResultFields = rec.readFields(r, resultFields)
		r.Fixed(rec.ProviderSignature[:])
		rec.Due = rec.Epoch + mesh.Epoch(r.UintUpTo(MaxDelay))
		r.Fixed(rec.ClientSignature[:])
		visit(rec)
	}
}

// Encode returns the record on its own, as a client hands it to auditors.
func (rec Record) Encode() []byte {
	var w wire.Writer
	w.Uint(rec.version())
	AppendRecords(&w, []Record{rec})
	return w.Buf
}

// DecodeRecord is the inverse of Encode.
func DecodeRecord(data []byte) (Record, error) {
	r := wire.NewReader("job record", data)
	tagged := readVersion(r)
	records := ReadRecords(r, 1)
	if len(records) == 0 {
		r.Failf("no record")
	} else if records[0].Tagged != tagged {
		r.Failf("the job is not of the record's version")
	}
	if err := r.Close(); err != nil {
		return Record{}, err
	}
	return records[0], nil
}
