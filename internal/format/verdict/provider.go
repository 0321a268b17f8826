package verdict

import (
	"encoding/binary"
	"math"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// Standing says whether clients should use a provider, and if not, why.
type Standing uint8

// The standings. A provider that fails for several reasons gets the first.
const (
	Unproven         Standing = iota // nothing is due from it, or too few auditors have reported on it yet
	Passing                          // clients may use it
	FailedRate                       // rule 1: 10% or more of credible challenges failed
	FailedRuns                       // rule 2: more than 45% of planned runs ended in failure
	FailedShutOut                    // more than f auditors were served nothing, not even a control item
	Retired                          // the archive has taken it out of service
	FailedInspection                 // the archive has convicted it, whatever the auditors saw; see Inspection
	FailedDownloads                  // its limit on downloads is too low, or it does not serve the archive's test reads just now
	standingsCount   = iota
)

var standingNames = []string{"unproven", "passing", "failed-rate", "failed-runs", "failed-shut-out", "retired", "failed-inspection", "failed-downloads"}

// Passes reports whether clients may route to the provider.
func (s Standing) Passes() bool { return s == Passing }

// Failed reports whether the provider failed, for any reason.
func (s Standing) Failed() bool { return s >= FailedRate && s <= FailedShutOut || s.ByArchive() }

// ByArchive reports whether the failure comes from the archive's inspections, and not from the auditors.
func (s Standing) ByArchive() bool { return s == FailedInspection || s == FailedDownloads }

// String returns the standing's name in JSON and exports.
func (s Standing) String() string { return enumName(standingNames, s) }

// MarshalText returns String.
func (s Standing) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText is the inverse of MarshalText.
func (s *Standing) UnmarshalText(text []byte) error { return parseEnum(standingNames, s, text) }

// ProviderRow is all that a client needs to reach, rank and display a provider.
type ProviderRow struct {
	// From the newest catalog version that the verdict adopted.
	ID       mesh.ProviderID `json:"id"`
	Name     string          `json:"name"`
	URL      string          `json:"url"`
	Payee    string          `json:"payee"`     // empty means Name
	Key      keys.SignKey    `json:"key"`       // zero if it has none
	Stock    bool            `json:"stock"`     // a plain web server or bucket, not our daemon
	RunsJobs bool            `json:"runs_jobs"` // see TakesJobs

	Standing Standing `json:"standing"`
	// Disputed marks a failure with f accusers or fewer, who may all be liars. It
	// starts no repair, and clients try the provider after those that pass.
	Disputed bool `json:"disputed"`
	// Contested is set by decoding, to the same as Disputed.
	//
	// Deprecated: Use Disputed.
	Contested bool `json:"contested"`
	// Unverified marks a standing that rests on too few reports: a pass that too
	// few auditors saw through the epoch, or the last standing, kept because f
	// auditors or fewer reported at all.
	Unverified   bool       `json:"unverified"`
	FailedEpochs uint32     `json:"failed_epochs"` // in a row; epochs that are not Verified neither add nor reset
	BarredUntil  mesh.Epoch `json:"barred_until"`  // last epoch without jobs after a wrong result, or 0 if not barred

	Score        uint32 `json:"score"`         // of Unit; 0 until it is first Verified
	Share        uint64 `json:"share"`         // of Whole; before rules 7, 0 unless Verified
	PassingBytes uint64 `json:"passing_bytes"` // due and not lost; 0 unless Passing or Disputed
	Jobs         uint32 `json:"jobs"`          // recorded in this epoch's input set

	// What rechecks have shown.
	Lost      uint32 `json:"lost"`        // copies confirmed lost
	Suspect   uint32 `json:"suspect"`     // copies awaiting a recheck
	ShutOutBy uint32 `json:"shut_out_by"` // auditors whose follow-ups were served nothing

	// What scoring counted in this epoch.
	Reporters  uint32 `json:"reporters"` // auditors with a challenge
	Accusers   uint32 `json:"accusers"`  // auditors with a failure
	Challenges uint64 `json:"challenges"`
	Silences   uint64 `json:"silences"`
	BadData    uint64 `json:"bad_data"`
	// Rule 1's view: what is left without up to f of the most favourable auditors.
	HarshChallenges uint64 `json:"harsh_challenges"`
	HarshFailures   uint64 `json:"harsh_failures"`
	// Rule 2's view: runs that ended in failure, not counting contests.
	EndedRuns   uint64 `json:"ended_runs"`
	PlannedRuns uint64 `json:"planned_runs"`

	// Its positions in a batch that follows the plan most auditors named.
	FirstRun uint32 `json:"first_run"`
	Runs     uint32 `json:"runs"`

	Inspection Inspection `json:"inspection,omitzero"` // from rules 7 on
}

// Verified reports whether the standing rests on this epoch's reports, and on
// more than f liars could have said.
func (p *ProviderRow) Verified() bool { return !p.Unverified && !p.Disputed }

// ProvenFailed reports a failure that is not disputed. Only that calls for repair.
func (p *ProviderRow) ProvenFailed() bool { return p.Standing.Failed() && !p.Disputed }

// TakesJobs reports whether clients may send the provider a job.
func (p *ProviderRow) TakesJobs() bool {
	return p.RunsJobs && p.Standing.Passes() && p.BarredUntil == 0
}

// Margin is the distance to rule 1's line, in challenges: a provider with a
// failure fails at 0 or below, and each further failure costs about ten.
func (p *ProviderRow) Margin() int64 {
	return int64(p.HarshChallenges) - mesh.FailLine*int64(p.HarshFailures)
}

// Encode returns the row's canonical bytes: about 80, plus its three strings.
func (p *ProviderRow) Encode() []byte { return p.Append(nil) }

// Append appends the row's canonical bytes to dst.
func (p *ProviderRow) Append(dst []byte) []byte {
	w := wire.Writer{Buf: dst}
	w.Uint(rowVersion)
	w.Uint(uint64(p.ID))
	w.Text(p.Name)
	w.Text(p.URL)
	w.Text(p.Payee)
	w.Fixed(p.Key[:])
	var flags uint64
	inspected := p.Inspection != Inspection{}
	for bit, set := range [...]bool{p.Stock, p.RunsJobs, p.Disputed, p.Unverified, inspected} {
		if set {
			flags |= 1 << bit
		}
	}
	dst = w.Buf
	for _, v := range [...]uint64{
		flags, uint64(p.Standing), uint64(p.FailedEpochs), uint64(p.BarredUntil),
		uint64(p.Score), p.Share, p.PassingBytes, uint64(p.Jobs),
		uint64(p.Lost), uint64(p.Suspect), uint64(p.ShutOutBy),
		uint64(p.Reporters), uint64(p.Accusers), p.Challenges, p.Silences, p.BadData,
		p.HarshChallenges, p.HarshFailures, p.EndedRuns, p.PlannedRuns,
		uint64(p.FirstRun), uint64(p.Runs),
	} {
		dst = binary.AppendUvarint(dst, v)
	}
	if inspected {
		w.Buf = dst
		p.Inspection.write(&w)
		return w.Buf
	}
	return dst
}

// DecodeProviderRow is the inverse of ProviderRow.Encode.
func DecodeProviderRow(value []byte) (p ProviderRow, err error) {
	if err := p.decode(value); err != nil {
		return ProviderRow{}, err
	}
	return p, nil
}

// decode overwrites p, but keeps those of its strings that are right already.
func (p *ProviderRow) decode(value []byte) error {
	r := wire.NewReader("provider row", value)
	r.Version(rowVersion)
	p.ID = mesh.ProviderID(r.Uint32())
	p.Name, p.URL, p.Payee = r.TextLike(p.Name, mesh.MaxName), r.TextLike(p.URL, mesh.MaxAddress), r.TextLike(p.Payee, mesh.MaxAddress)
	r.Fixed(p.Key[:])
	p.readNumbers(r)
	return r.Close()
}

// DecodeNumbers is DecodeProviderRow, but leaves Name, URL, Payee and Key as they are. It allocates nothing.
func (p *ProviderRow) DecodeNumbers(value []byte) error {
	r := wire.NewReader("provider row", value)
	r.Version(rowVersion)
	p.ID = mesh.ProviderID(r.Uint32())
	_, _, _, _ = r.Bytes(mesh.MaxName), r.Bytes(mesh.MaxAddress), r.Bytes(mesh.MaxAddress), r.Take(len(p.Key))
	p.readNumbers(r)
	return r.Close()
}

// readNumbers reads what follows the key.
func (p *ProviderRow) readNumbers(r *wire.Reader) {
	var n [22]uint64
	r.Uints(n[:])
	flags, standing, score, share := n[0], n[1], n[4], n[5]
	counts := n[2] | n[7] | n[8] | n[9] | n[10] | n[11] | n[12] | n[20] | n[21] // those of 32 bits
	if flags >= 1<<5 || standing >= standingsCount || score > Unit || share > Whole || counts > math.MaxUint32 {
		r.Failf("a number is over its limit")
	}
	p.Stock, p.RunsJobs, p.Disputed, p.Unverified = flags&1 != 0, flags&2 != 0, flags&4 != 0, flags&8 != 0
	p.Contested = p.Disputed
	p.Standing, p.FailedEpochs, p.BarredUntil = Standing(standing), uint32(n[2]), mesh.Epoch(n[3])
	p.Score, p.Share, p.PassingBytes, p.Jobs = uint32(score), share, n[6], uint32(n[7])
	p.Lost, p.Suspect, p.ShutOutBy = uint32(n[8]), uint32(n[9]), uint32(n[10])
	p.Reporters, p.Accusers, p.Challenges, p.Silences, p.BadData = uint32(n[11]), uint32(n[12]), n[13], n[14], n[15]
	p.HarshChallenges, p.HarshFailures, p.EndedRuns, p.PlannedRuns = n[16], n[17], n[18], n[19]
	p.FirstRun, p.Runs = uint32(n[20]), uint32(n[21])
	p.Inspection = Inspection{}
	if flags&16 != 0 {
		p.Inspection.read(r)
	} else if p.Standing.ByArchive() {
		r.Failf("standing %s needs an inspection", p.Standing)
	}
}
