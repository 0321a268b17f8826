// Package record defines the history of a run: JSON lines that each machine
// appends to a file of its own. The recorder writes what it saw, and judges nothing.
package record

import (
	"encoding/json"
	"time"

	"github.com/auditmesh/auditmesh/history/format"
)

// Version is the version of the record's format.
const Version = 1

// Tick is the time between two pulses.
const Tick = 250 * time.Millisecond

// Settle is how long a mesh gets to recover from a fault.
const Settle = 3 * time.Second

// MissPace is how long after a logged miss a simulated provider's further ones may go unlogged.
const MissPace = time.Minute

// EpochBudget is what the recorder has `rewards` pay out for each epoch.
const EpochBudget = 1_000_000

// EarlyPart says that a read is early if it comes in the first fifth of a slot.
const EarlyPart = 5

// Event is one line. Exactly one of its pointers is set.
type Event struct {
	Time time.Time `json:"time"` // when it was complete, by a clock that never jumps
	// Machine is a place in Run.Auditors, or above those for a machine of providers.
	Machine int `json:"machine"`

	Run     *Run     `json:"run,omitempty"`
	Served  *Served  `json:"served,omitempty"`
	Command *Command `json:"command,omitempty"`
	Pulse   *Pulse   `json:"pulse,omitempty"`
	Conduct *Conduct `json:"conduct,omitempty"`
	Fault   *Fault   `json:"fault,omitempty"`
	Launch  *Launch  `json:"launch,omitempty"`
	Said    *Said    `json:"said,omitempty"`
	Gauge   *Gauge   `json:"gauge,omitempty"`
	Flood   *Flood   `json:"flood,omitempty"`
	Change  *Change  `json:"change,omitempty"`
	Store   *Store   `json:"store,omitempty"`
	Route   *Route   `json:"route,omitempty"`
	Miss    *Miss    `json:"miss,omitempty"`
}

// Run says what was set up. Every recorder starts with it.
type Run struct {
	Version int             `json:"version"`
	Genesis []byte          `json:"genesis"`
	Epochs  int             `json:"epochs"` // the last epoch that must become final
	Liars   int             `json:"liars"`  // how many auditors lie
	Items   map[string]Item `json:"items,omitempty"`
	// Auditors names the auditor of each machine, on the first roster or not. Without it, an auditor's machine is its ID.
	Auditors []string `json:"auditors,omitempty"`
	// Script is set if the providers and clients were simulated.
	Script *Script `json:"script,omitempty"`
	// Afar is set if one machine watched a mesh that ran on others, and outlived it.
	Afar bool `json:"afar,omitempty"`
	// Generated is set if auditors made up outcomes instead of challenging, so that providers saw none.
	Generated bool `json:"generated,omitempty"`
	// OnlyFloods is set if the liars flood their peers, and nothing else is amiss.
	OnlyFloods bool `json:"only_floods,omitempty"`
	// Troubled bounds, for each epoch, the honest auditors that the scenario gives trouble. It stands in for pulses in a watched run.
	Troubled map[int]int `json:"troubled,omitempty"`
}

// Item is the truth about a stored item.
type Item struct {
	Job     string `json:"job,omitempty"` // SHA-256 of the right result of the job
	Size    int    `json:"size,omitempty"`
	Holders []int  `json:"holders"` // at the genesis
}

// The files that an auditor serves.
const (
	Latest   = "latest"
	Head     = "head"
	Table    = "table"
	Inputs   = "inputs"
	Receipt  = "receipt"
	Charter  = "charter"
	Bulletin = "bulletin"
	Changed  = "change" // one of the archive's changes; its number stands for the epoch
	Offer    = "offer"  // whether it has a table, which was not fetched
)

// Served is a file that the machine's auditor gave over HTTP.
type Served struct {
	Asked  time.Time `json:"asked"`
	File   string    `json:"file"`
	Epoch  int       `json:"epoch,omitempty"` // as asked for
	Status int       `json:"status"`
	Digest string    `json:"digest,omitempty"`
	Data   []byte    `json:"data,omitempty"` // left out if this recorder has written it before

	// A large mesh's files are too big to keep. The recorder verifies them, and
	// keeps the data only of those that fail.
	Verified bool            `json:"verified,omitempty"`
	Receipt  *format.Receipt `json:"receipt,omitempty"`
	Abstract []byte          `json:"abstract,omitempty"` // of an epoch's first table, and its first input set
}

// Command is one run of a client command, from a state folder that others share.
type Command struct {
	Began   time.Time       `json:"began"`
	Client  int             `json:"client,omitempty"` // the number of a simulated client, which has a state of its own
	Op      string          `json:"op"`
	Args    []string        `json:"args,omitempty"`
	Via     string          `json:"via,omitempty"`  // the kind of server that it was told to try first
	Only    bool            `json:"only,omitempty"` // it could ask no other
	Exit    int             `json:"exit"`           // -1 if the recorder killed it
	Output  json.RawMessage `json:"output,omitempty"`
	Written string          `json:"written,omitempty"` // of the bytes that it delivered: an item's ID, or a result's SHA-256
	Error   string          `json:"error,omitempty"`
}

// Route is how a client ordered the holders of a read that ended at the event's time.
type Route struct {
	Began time.Time `json:"began"`
	// Client names its state folder among those of the machine. A negative one is used only once.
	Client    int            `json:"client"`
	Epoch     int            `json:"epoch"`     // of its verdict
	Bulletin  *format.Serial `json:"bulletin"`  // nil if it said that it had no fresh one
	Holders   []int          `json:"holders"`   // some may be left out
	Suspended []int          `json:"suspended"` // the holders that it took to be
	Tried     []int          `json:"tried"`
}

// Miss says that a simulated provider may have failed honest reads, from the event's time until MissPace later.
type Miss struct {
	Provider int `json:"provider"`
	// Farm, if set, stands for all the providers of a farm that stalled, was down, or turned callers away.
	Farm *int `json:"farm,omitempty"`
}

// Pulse is the state of a machine since its pulse before. Machines send each
// other datagrams, so partitions are measured and not taken from a plan.
type Pulse struct {
	Heard   []int         `json:"heard"`
	Running bool          `json:"running,omitempty"` // its auditor is alive and not paused
	Full    bool          `json:"full,omitempty"`    // its disk is full
	Starved bool          `json:"starved,omitempty"` // its auditor gets almost no processor time
	Choked  bool          `json:"choked,omitempty"`  // its link is throttled
	Skew    time.Duration `json:"skew,omitempty"`    // how far its wall clock is off, if by over a tick
	Stall   time.Duration `json:"stall,omitempty"`   // the longest that its recorder, which naps for 10 ms, went without running
}

// Conduct is what providers did between two times.
type Conduct struct {
	Since   time.Time `json:"since"`
	Answers []Answers `json:"answers"`
}

// Answers counts how one provider treated the requests of one machine.
type Answers struct {
	Provider  int `json:"p"`
	From      int `json:"from"`
	Slot      int `json:"slot,omitempty"`  // in which they arrived, counted from the first of the mesh
	Small     int `json:"small,omitempty"` // reads of a part of an item no longer than a challenge, whatever became of them
	Served    int `json:"served,omitempty"`
	Slow      int `json:"slow,omitempty"` // served, but after half the time to answer
	Refused   int `json:"refused,omitempty"`
	WrongJobs int `json:"wrong_jobs,omitempty"` // only the laboratory's providers cheat
	Early     int `json:"early,omitempty"`      // those of them that came early, and may have left in the slot before
	// Missing lists the items of the refusals that were not mere silence.
	Missing []string `json:"missing,omitempty"`
}

// Fault marks the beginning or the end of a fault.
type Fault struct {
	Do    string `json:"do"`
	Ended bool   `json:"ended,omitempty"`
	Note  string `json:"note,omitempty"`
}

// Launch is a start of the machine's auditor, or an exit that nobody asked for.
type Launch struct {
	LostDisk bool   `json:"lost_disk,omitempty"`
	Died     string `json:"died,omitempty"`
}

// What an auditor says as it signs a verdict's root, and as it begins to serve it.
const (
	SaidSigned = "signed"
	SaidFinal  = "verdict is final"
)

// Said is a line of the auditor's log. Unlike all else, it is the product's own word.
type Said struct {
	Msg   string `json:"msg"`
	Epoch int    `json:"epoch,omitempty"`
	Root  string `json:"root,omitempty"` // or its first digits
}

// Gauge is what the machine's auditor takes, in bytes, as the kernel has it.
type Gauge struct {
	Memory int `json:"memory"` // resident, apart from mapped files
	Disk   int `json:"disk"`   // its data folder
}

// Flood is what a stranger did to the machine's auditor, from Since until the event's time.
type Flood struct {
	Since       time.Time `json:"since"`
	Connections int       `json:"connections"`
	Sent        int       `json:"sent"`       // bytes
	Handshakes  int       `json:"handshakes"` // on the peer port, with a key that is not on the roster
	Admitted    int       `json:"admitted"`   // those after which the auditor went on to talk
}

// Change is one run of a command of the archive.
type Change struct {
	Args   []string `json:"args"`
	Exit   int      `json:"exit"`
	Output string   `json:"output,omitempty"`
	Signed int      `json:"signed"` // the newest change in the archive's folder afterwards
}

// Store is what a provider has on its disk.
type Store struct {
	Provider int      `json:"provider"`
	Erased   []string `json:"erased,omitempty"` // the items that an act has just deleted
	Has      []string `json:"has,omitempty"`    // otherwise all of its items, after the last verdict
}
