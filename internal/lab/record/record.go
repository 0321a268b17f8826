// Package record is the log that every process of a laboratory run keeps of
// what it sent and got back. The judge reads them with code of its own, in history/record.
package record

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	history "github.com/auditmesh/auditmesh/history/record"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Kinds of entry, besides an auditor's steps (see auditor.Step).
const (
	Fault = "fault" // the supervisor did Note to auditor Who
	Usage = "usage" // an auditor's Cost so far

	Busy = "busy" // Count percent of a machine's processors were busy in Epoch; Note is its role

	Sampled    = "sampled"    // the Load of the process named Note
	Spent      = "spent"      // an auditor's Cost so far, every SamplePace
	Traced     = "traced"     // the Trace of auditor Who, on the machine named Note, from Epoch's cutoff
	Overflowed = "overflowed" // Count connections found a full listen queue on the machine, or at the farm, named Note

	Posted  = "posted"  // honest auditor Who began to serve a Bulletin
	Routed  = "routed"  // client Who made a Read, by the verdict of Epoch and perhaps a Bulletin
	Missed  = "missed"  // Provider refused an honest read, or answered it late; logged at most once in MissedPace
	Visited = "visited" // the auditors' Visits to the homes in one farm, of the group named Note

	Delivered = "delivered" // the archive's Delivery of a change, from a time in Epoch
	Looked    = "looked"    // the daemon of Provider had the verdict of Epoch, by a look that Took so long; or the look failed, because of Note
	Notified  = "notified"  // the daemon of Provider asked the auditors to fetch its statement, which Took so long; Note says why that failed

	FarmStarted = "farm_started" // farm Who began a life
	Peak        = "peak"         // Provider got Count requests in its busiest slot of Epoch
	Served      = "served"       // a farm answered Count requests in Epoch
	Refused     = "refused"      // Provider's Refusals in Epoch
	LostCopy    = "lost_copy"    // Provider first refused Item, which it has lost
	WrongJob    = "wrong_job"    // Provider gave a wrong result to the job Hash
	Followed    = "followed"     // client Who verified root Hash of Epoch, and a row under it, and Took so long once the last answer had come
	Requests    = "requests"     // a crowd's Latency for the operation Note, begun in Epoch, and a sample of its Millis
	Misled      = "misled"       // a client was given a wrong answer, described in Note
	JobDone     = "job_done"     // a client got a result for job Hash from Provider; Note is "wrong" if it was
	Witnessed   = "witnessed"    // an outsider's Review of Epoch, whose root is Hash
	Unchecked   = "no_witness"   // the outsider could not check Epoch, because of Note
)

// Entry is one line of a log.
type Entry struct {
	Time     time.Time       `json:"time"`
	Kind     string          `json:"kind"`
	Who      int             `json:"who"` // the number of the auditor, farm, crowd or client
	Epoch    mesh.Epoch      `json:"epoch,omitzero"`
	Slot     mesh.Slot       `json:"slot,omitzero"`
	Hash     mesh.Hash       `json:"hash,omitzero"`
	Provider mesh.ProviderID `json:"provider,omitzero"`
	Item     mesh.ItemID     `json:"item,omitzero"`
	Count    int             `json:"count,omitzero"`
	Took     time.Duration   `json:"took_ns,omitzero"`
	Note     string          `json:"note,omitzero"`
	Receipt  []byte          `json:"receipt,omitzero"`
	Millis   []float64       `json:"millis,omitzero"`

	Bulletin *Bulletin `json:"bulletin,omitzero"`
	Read     *Read     `json:"read,omitzero"`
	Visits   *Visits   `json:"visits,omitzero"`
	Load     *Load     `json:"load,omitzero"`
	Trace    []Moment  `json:"trace,omitzero"`
	Cost     *Cost     `json:"cost,omitzero"`
	Refusals *Refusals `json:"refusals,omitzero"`
	Latency  *Latency  `json:"latency,omitzero"`
	Review   *Review   `json:"review,omitzero"`
	Delivery *Delivery `json:"delivery,omitzero"`
}

// Delivery is how one change reached the auditors. Times are seconds from when its first upload was due.
type Delivery struct {
	Change uint64    `json:"change"`
	Bytes  int64     `json:"bytes"`
	Due    time.Time `json:"due"`
	// First and Quorum are when one auditor and a quorum had taken an upload, or 0. Others may have fetched it from their peers.
	First  float64 `json:"first_s"`
	Quorum float64 `json:"quorum_s"`
	// Done is when the archive had finished. Accepted auditors then held the change, and Failure says why that is too few.
	Done     float64 `json:"done_s"`
	Accepted int     `json:"accepted"`
	Failure  string  `json:"failure,omitzero"`
	// Uploads counts those begun, and Cut those that got no answer.
	Uploads int `json:"uploads"`
	Cut     int `json:"uploads_cut"`
}

// Cost is what an auditor's process has used since it started.
type Cost struct {
	Started       time.Time     `json:"started"`
	CPU           time.Duration `json:"cpu_ns"`
	PeerBytes     uint64        `json:"peer_bytes_received"`
	ProviderBytes uint64        `json:"provider_bytes_received"`
	SentBytes     uint64        `json:"bytes_sent"` // to peers and providers
	ClientBytes   uint64        `json:"client_bytes_sent"`
	// Reads counts those begun, by kind. Voided counts challenges made without a proven link.
	Reads  map[string]uint64 `json:"reads"`
	Voided uint64            `json:"voided"`
	// MemoryBytes is the most resident memory seen, apart from mapped files.
	MemoryBytes uint64 `json:"memory_bytes"`
}

// NewClient is the number of every client that reads only once.
const NewClient = -1

// MissedPace is the least time between two entries of the kind Missed for one provider.
const MissedPace = history.MissPace

// Bulletin names one. An auditor also logs its File.
type Bulletin struct {
	Epoch  mesh.Epoch `json:"epoch"`
	Millis uint64     `json:"millis"`
	File   []byte     `json:"file,omitzero"`
}

// Read is a client's read of one item. Its entry's time is when it ended.
type Read struct {
	Began time.Time `json:"began"`
	// FirstByte is the time until a verified byte came, or 0 if none did.
	FirstByte time.Duration     `json:"first_byte_ns"`
	Holders   []mesh.ProviderID `json:"holders"`
	// Suspended lists the holders that the client took to be suspended, and Tried those that it asked, in order.
	Suspended []mesh.ProviderID `json:"suspended,omitzero"`
	Tried     []mesh.ProviderID `json:"tried"`
}

// Visits counts auditors' connections to some homes.
type Visits struct {
	Machines int `json:"machines"`
	All      int `json:"all"`
	// Peak is the most that one home got in one second.
	Peak int `json:"peak"`
	// Queued is the longest that an answer waited for a shared line.
	Queued time.Duration `json:"queued_ns"`
}

// Plus returns the visits to the homes of both.
func (v Visits) Plus(more Visits) Visits {
	return Visits{v.Machines + more.Machines, v.All + more.All, max(v.Peak, more.Peak), max(v.Queued, more.Queued)}
}

// Refusals is what a misbehaving provider did in one epoch.
type Refusals struct {
	// Asked and Refused count the requests of honest parties, apart from those
	// for lost items.
	Asked   int `json:"asked"`
	Refused int `json:"refused"`
	// Slots has a bit for each slot in which it refused or delayed anyone.
	Slots uint16 `json:"slots"`
}

// Latency sums up one kind of client operation.
type Latency struct {
	Done   int     `json:"done"`
	Failed int     `json:"failed"`
	P50    float64 `json:"p50_ms"`
	P99    float64 `json:"p99_ms"`
	Max    float64 `json:"max_ms"`
}

// LatencyOf sums up the times of the operations that succeeded, and sorts them.
func LatencyOf(millis []float64, failed int) Latency {
	return Latency{len(millis), failed, Percentile(millis, 50), Percentile(millis, 99), Percentile(millis, 100)}
}

// Thinned returns up to 200 sorted values that stand for equal shares of all. Each is the largest of its share.
func Thinned(sorted []float64) []float64 {
	sample := make([]float64, min(len(sorted), 200))
	for i := range sample {
		sample[i] = sorted[(i+1)*len(sorted)/len(sample)-1]
	}
	return sample
}

// Review is what an outsider found in an epoch's published files.
type Review struct {
	Recomputed mesh.Hash `json:"recomputed_root"`
	// Batches lists the input set: bodies, and sealed hashes of forks.
	Batches []mesh.Hash `json:"batches"`
	// Complete lists the honest auditors that have every slot in the input set.
	Complete []mesh.AuditorID `json:"complete"`
	// Observations counts all in the input set. Made and Planned count the
	// ordinary challenges of honest auditors, in runs that had not ended.
	Observations int `json:"observations"`
	Made         int `json:"made"`
	Planned      int `json:"planned"`
	// Accused lists the providers that honest auditors saw fail.
	Accused []Accusation `json:"accused"`
	// Runs has the providers with more than one run from each auditor.
	Runs map[mesh.ProviderID]int `json:"runs"`

	Failed       []mesh.ProviderID `json:"failed"`
	Disputed     []mesh.ProviderID `json:"disputed"`   // of those failed
	Unverified   int               `json:"unverified"` // of those that have runs
	FailedCopies []Copy            `json:"failed_copies"`
	Cheats       []mesh.ProviderID `json:"cheats"`
	// Trust is each auditor's share of the weight, by ID.
	Trust []float64 `json:"trust"`
}

// Accusation counts the honest challenges of one provider.
type Accusation struct {
	Provider   mesh.ProviderID `json:"p"`
	Challenges int             `json:"n"`
	Failures   int             `json:"f"`
}

// Copy is a placement.
type Copy struct {
	Provider mesh.ProviderID `json:"provider"`
	Item     mesh.ItemID     `json:"item"`
}

// Log appends entries to one file. It is safe for concurrent use.
type Log struct {
	mu   sync.Mutex
	file *os.File
}

// Dir returns the folder, beside the logs, of the record that the process called name keeps for the judge.
func Dir(logs, name string) string { return filepath.Join(logs, name+".record") }

// Open opens the log called name in dir. A restarted process continues its log.
func Open(dir, name string) (*Log, error) {
	file, err := os.OpenFile(filepath.Join(dir, name+".jsonl"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	return &Log{file: file}, err
}

// Add writes e at once, so that it survives a kill. A run with a hole in its
// logs could be graded wrongly, so a failure ends the process.
func (l *Log) Add(e Entry) {
	if e.Time.IsZero() {
		e.Time = time.Now()
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if err := json.NewEncoder(l.file).Encode(e); err != nil {
		panic(fmt.Errorf("writing the laboratory's log: %w", err))
	}
}

// ReadLog returns the entries of one log. A last line that is still being written
// is left out.
func ReadLog(path string) ([]Entry, error) { return history.LoadFile[Entry](path) }

// Percentile sorts values and returns the least one that percent of them do not
// exceed, or 0 if there are none.
func Percentile(values []float64, percent int) float64 {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[(len(values)*percent+99)/100-1]
}
