package assign

// Status is a daemon's account of its assignment for one item. It is not signed, and proves nothing.
type Status struct {
	State State `json:"state"`
	// Bytes is how much of the item's Size the daemon has verified.
	Bytes uint64 `json:"bytes"`
	Size  uint64 `json:"size"`
	// Cause and Detail say why it has Failed. Detail is for people.
	Cause  Cause  `json:"cause,omitempty"`
	Detail string `json:"detail,omitempty"`
	// Sources has what each source did, in the tries that have ended.
	Sources []SourceReport `json:"sources,omitempty"`
	// VerifiesInPlace means that an order for an item that the daemon has intact only makes it read that copy.
	VerifiesInPlace bool `json:"verifies_in_place,omitempty"`
}

// State is how far an assignment is.
type State string

// The states.
const (
	Unknown   State = "unknown" // the daemon has no record of one
	Queued    State = "queued"  // it waits for others, or for the daemon to be ready
	Fetching  State = "fetching"
	Done      State = "done" // the daemon has verified the whole copy, which is on its disk
	Failed    State = "failed"
	Cancelled State = "cancelled"
)

// Active reports whether the daemon still means to copy the item.
func (s State) Active() bool { return s == Queued || s == Fetching }

// Cause is why an assignment failed.
type Cause string

// The causes.
const (
	NoRoom       Cause = "no-room"      // on the disk, or within the capacity
	NoSource     Cause = "no-source"    // every source failed at some byte, several times
	Expired      Cause = "expired"      // Assignment.Within has passed
	Unauthorized Cause = "unauthorized" // the charter no longer lists the key that signed it
	StoreFailed  Cause = "store-failed" // the daemon's store is missing, or cannot be written
)

// SourceReport is what one source did.
type SourceReport struct {
	Name  string `json:"name"`
	Bytes uint64 `json:"bytes"`
	// Error is its last failure, if it had any, and FailedAt the byte that it failed.
	Error    string `json:"error,omitempty"`
	FailedAt uint64 `json:"failed_at,omitempty"`
	// Damaged means that it sent wrong bytes, or called its copy missing or damaged.
	Damaged bool `json:"damaged,omitempty"`
}
