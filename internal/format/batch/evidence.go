package batch

import (
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// Limits on a batch's evidence.
const (
	// MaxClaims is the cap per accuser: all that the mesh may claim in a slot
	// can be rechecked in the next, so no flood crowds a true claim out.
	MaxClaims  = 32
	MaxJobs    = 1024 // under any charter; see JobLimit
	MaxTickets = 128
)

// A challenge reads one chunk, or in a V1 batch up to MaxChunks.
const (
	ChunkBytes = 1024
	MaxChunks  = 4
)

// Evidence is what a slot reports about items, jobs and other auditors.
type Evidence struct {
	Claims  []Claim  // at most one is about a job
	Votes   VoteList // on the claims of earlier batches
	ShutOut Set      // providers that would not serve even a control item
	Jobs    JobList  // carried for clients
	Tickets Set      // runs whose planned challenge won; see challenge.Ticket
	Idle    Set      // seats of auditors that listed a false ticket
}

// ClaimKind says what a claim asserts.
type ClaimKind uint8

// The kinds of claim.
const (
	Lost     ClaimKind = iota // a placement does not serve this range
	Restored                  // a lost placement serves this range, and others, again
	WrongJob                  // a job's signed result is wrong
	Unserved                  // no holder serves a job's input, so it cannot be re-run; from V3 on
	RightJob                  // a job whose input was unserved has been re-run, and is right; from V3 on
)

// OfJob reports whether claims of this kind are about a job, and not a copy.
func (k ClaimKind) OfJob() bool { return k >= WrongJob }

// OfHold reports whether claims of this kind hold or free a provider's job pay.
func (k ClaimKind) OfHold() bool { return k > WrongJob }

// ClaimOnJob returns a claim about a job. One wrong job stands for all of its provider's,
// but each hold is a subject of its own, which Item names.
func ClaimOnJob(kind ClaimKind, rec *job.Record) Claim {
	c := Claim{Kind: kind, Provider: rec.Provider, Job: rec}
	if kind.OfHold() {
		c.Item = mesh.ItemID(rec.ID())
	}
	return c
}

// Claim is one auditor's word, which counts once more than f have confirmed it.
type Claim struct {
	Kind     ClaimKind
	Chunks   uint8 // with Item and Chunk, the range of a claim about an item
	Provider mesh.ProviderID
	Item     mesh.ItemID
	Chunk    uint64
	Job      *job.Record // of a claim about a job
}

// Write appends the claim to w.
func (c *Claim) Write(w *wire.Writer) {
	w.Uint(uint64(c.Kind))
	if c.Kind.OfJob() {
		job.AppendRecords(w, []job.Record{*c.Job})
		return
	}
	w.Uint(uint64(c.Provider))
	w.Fixed(c.Item[:])
	w.Uint(c.Chunk*MaxChunks + uint64(c.Chunks-1))
}

// ReadClaim is the inverse of Claim.Write, in a version.
func ReadClaim(r *wire.Reader, v Version) Claim {
	last := WrongJob
	if v >= V3 {
		last = RightJob
	}
	c := Claim{Kind: ClaimKind(r.UintUpTo(uint64(last)))}
	if c.Kind.OfJob() {
		if records := job.ReadRecords(r, 1); len(records) == 1 {
			c = ClaimOnJob(c.Kind, &records[0])
		} else {
			r.Failf("a claim about a job has no record")
		}
		return c
	}
	c.Provider = mesh.ProviderID(r.Uint32())
	r.Fixed(c.Item[:])
	span := r.UintUpTo(1 << 54)
	c.Chunk, c.Chunks = span/MaxChunks, uint8(span%MaxChunks)+1
	return c
}

func (e *Evidence) write(w *wire.Writer, v Version) {
	w.Count(len(e.Claims))
	for i := range e.Claims {
		e.Claims[i].Write(w)
	}
	w.Bytes(e.Votes.in(v).data)
	e.ShutOut.Write(w)
	e.Jobs.write(w)
	e.Tickets.Write(w)
	e.Idle.Write(w)
}

func readEvidence(r *wire.Reader, v Version) (e Evidence) {
	jobs := 0
	for range r.Count(MaxClaims) {
		c := ReadClaim(r, v)
		if c.Kind.OfJob() {
			jobs++
		}
		if c.Job != nil && c.Job.Tagged && v < V5 {
			r.Failf("this version cannot carry a claim about a tagged job")
		}
		e.Claims = append(e.Claims, c)
	}
	e.Votes = readVotes(r, v)
	e.ShutOut = ReadSet(r, MaxRuns)
	e.Jobs = readJobs(r, v)
	e.Tickets = ReadSet(r, MaxRuns)
	e.Idle = ReadSet(r, mesh.MaxAuditors)
	if jobs > 1 || e.Tickets.Len() > MaxTickets {
		r.Failf("%d claims about jobs and %d tickets; the limits are 1 and %d", jobs, e.Tickets.Len(), MaxTickets)
	}
	return e
}
