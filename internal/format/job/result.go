package job

import (
	"encoding/base64"
	"errors"
	"hash"
	"io"
	"net/http"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// Status says how a job ended. Each is the same on every machine. Ends that
// depend on the machine, such as running out of time, give no result at all.
type Status uint8

// The ways that a job can end.
const (
	Exited      Status = iota // returned, or called proc_exit
	Trapped                   // divided by zero, left its memory, and so on
	OutputLimit               // wrote too much; the output is dropped
)

// String returns the status in plain words.
func (s Status) String() string {
	return [...]string{"exited", "trapped", "over the output limit"}[s]
}

// MarshalText returns the status in plain words.
func (s Status) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// Result is all that a job produced.
type Result struct {
	Status   Status `json:"status"`
	ExitCode uint32 `json:"exit_code"`
	Output   []byte `json:"output"` // standard output
	// Stderr is the module's standard error, less its middle if it is long. It is not signed.
	Stderr []byte `json:"stderr,omitempty"`
	// Reason is what the sandbox knows of why the job failed, such as the kind of a trap. It is not signed.
	Reason string `json:"reason,omitempty"`
}

// MaxStderrBytes bounds Result.Stderr. It travels in a header, within what proxies allow.
const MaxStderrBytes = 2048

// MaxReasonBytes bounds Result.Reason.
const MaxReasonBytes = 400

// SetNotes puts the parts of r that are not signed into a reply's header.
func (r Result) SetNotes(header http.Header) {
	for name, note := range map[string][]byte{StderrHeader: r.Stderr, ReasonHeader: []byte(r.Reason)} {
		if len(note) > 0 {
			header.Set(name, base64.StdEncoding.EncodeToString(note))
		}
	}
}

// readNotes is the inverse of SetNotes. It leaves out what is garbled.
func (r *Result) readNotes(header http.Header) {
	read := func(name string, limit int) []byte {
		note, err := base64.StdEncoding.DecodeString(header.Get(name))
		if err != nil || len(note) == 0 {
			return nil
		}
		return note[max(0, len(note)-limit):]
	}
	r.Stderr, r.Reason = read(StderrHeader, MaxStderrBytes), string(read(ReasonHeader, MaxReasonBytes))
}

// Unfinished is the error of a job that began and gave no result, as when it ran out of time. It has the module's standard error up to then.
type Unfinished struct {
	Err    error
	Stderr []byte
}

func (u *Unfinished) Error() string { return u.Err.Error() }
func (u *Unfinished) Unwrap() error { return u.Err }

// WithStderr returns err as an Unfinished, unless stderr is empty.
func WithStderr(err error, stderr []byte) error {
	if len(stderr) == 0 {
		return err
	}
	return &Unfinished{err, stderr[:min(len(stderr), MaxStderrBytes)]}
}

// StderrOf returns what WithStderr has added to an error, or nil.
func StderrOf(err error) []byte {
	if u, ok := errors.AsType[*Unfinished](err); ok {
		return u.Stderr
	}
	return nil
}

// Failed reports whether the module did anything but exit with 0.
func (r Result) Failed() bool { return r.Status != Exited || r.ExitCode != 0 }

// Digest stands for a Result in a Record. Half a hash is enough: the job fixes
// the right result, so a cheat needs a second preimage, not a collision.
type Digest [16]byte

// MarshalText returns lower-case hex.
func (d Digest) MarshalText() ([]byte, error) { return wire.Hex(d[:]) }

// Digest returns the result's digest.
func (r Result) Digest() Digest {
	sum := r.beginDigest(uint64(len(r.Output)))
	sum.Write(r.Output)
	return Digest(sum.Sum(nil))
}

// DigestWith is Digest for a result whose output is not in r.Output.
func (r Result) DigestWith(output *io.SectionReader) (Digest, error) {
	sum := r.beginDigest(uint64(output.Size()))
	_, err := io.CopyN(sum, io.NewSectionReader(output, 0, output.Size()), output.Size())
	return Digest(sum.Sum(nil)), err
}

// beginDigest returns a hash that lacks only the output, which has size bytes.
func (r Result) beginDigest(size uint64) hash.Hash {
	var w wire.Writer
	r.writeHead(&w, size)
	sum := mesh.NewSum("job result")
	sum.Write(w.Buf)
	return sum
}

// writeHead appends all that comes before an output of size bytes.
func (r Result) writeHead(w *wire.Writer, size uint64) {
	w.Uint(uint64(r.Status))
	w.Uint(uint64(r.ExitCode))
	w.Uint(size)
}
