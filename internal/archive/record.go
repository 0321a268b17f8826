package archive

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
	"github.com/auditmesh/auditmesh/internal/system/userfile"
)

const (
	recordVersion  = 1
	maxRecordBytes = 64 << 10
)

// Role is what a party does in a mesh.
type Role string

// The roles.
const (
	RoleArchive  Role = "archive"
	RoleAuditor  Role = "auditor"
	RoleProvider Role = "provider"
	RoleClient   Role = "client"
)

// Record is the public file that an operator sends to the archive.
type Record struct {
	Version int    `json:"version"`
	Role    Role   `json:"role"`
	Name    string `json:"name"`
	URL     string `json:"url,omitempty"`  // of an auditor or provider
	Peer    string `json:"peer,omitempty"` // of an auditor

	// A provider's offer. A term that is nil is not stated, and an update leaves it as it is.
	Kind     catalog.Kind `json:"kind,omitzero"`
	RunsJobs *bool        `json:"runs_jobs,omitempty"`
	Payee    *string      `json:"payee,omitempty"`
	Capacity *uint64      `json:"capacity,omitempty"`

	Keys keys.Public `json:"keys,omitzero"` // a stock provider has none
}

// Encode returns the record's file.
func (r Record) Encode() []byte {
	r.Version = recordVersion
	data, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		panic(err) // every field is plain data
	}
	return append(data, '\n')
}

// Fingerprint covers the whole record. Sender and archive compare it over a
// second channel, to know that the record was not altered on the way.
func (r Record) Fingerprint() string {
	sum := mesh.Sum("record", r.Encode())
	return hex.EncodeToString(sum[:12])
}

// Check returns the reason, if any, why the record could not join a mesh.
func (r Record) Check() error {
	if r.Keys.Sign == (keys.SignKey{}) && (r.Role != RoleProvider || r.Kind != catalog.Stock) {
		return errors.New("it has no keys")
	}
	if r.Keys.Sign != (keys.SignKey{}) {
		if err := r.Keys.CheckCurve(); err != nil {
			return err
		}
	}
	switch r.Role {
	case RoleAuditor:
		return cmp.Or(r.Auditor(0).Check(), checkDialable(r.Peer), checkDialableURL(r.URL), r.Keys.Check())
	case RoleProvider:
		p := r.applyTo(catalog.Provider{})
		return cmp.Or(p.Check(), CheckProviderURL(p))
	case RoleArchive, RoleClient:
		return mesh.CheckName(r.Name)
	}
	return fmt.Errorf("role %.40q is not archive, auditor, provider or client", r.Role)
}

// Auditor returns the record as an entry of the roster.
func (r Record) Auditor(id mesh.AuditorID) mesh.Auditor {
	return mesh.Auditor{ID: id, Name: r.Name, Peer: r.Peer, URL: r.URL, Keys: r.Keys}
}

// applyTo returns p with what the record states. The rest stays, but for what the record's kind rules out.
func (r Record) applyTo(p catalog.Provider) catalog.Provider {
	p.Name, p.URL, p.Key, p.Kind, p.Retired = r.Name, r.URL, r.Keys.Sign, r.Kind, false
	p.RunsJobs = *cmp.Or(r.RunsJobs, new(p.RunsJobs && r.Kind == catalog.Daemon))
	p.Payee = *cmp.Or(r.Payee, &p.Payee)
	p.Capacity = *cmp.Or(r.Capacity, &p.Capacity)
	return p
}

// ParseRecord decodes and checks a record's file.
func ParseRecord(data []byte) (r Record, err error) {
	if len(data) > maxRecordBytes {
		return r, fmt.Errorf("not a public record: it is over %d bytes", maxRecordBytes)
	}
	if bytes.Contains(data, []byte(`"secret_seed"`)) {
		return r, errors.New("this is a secret key, which must never be sent; use the .json record beside it")
	}
	if err := wire.DecodeJSON(data, &r); err != nil {
		return r, fmt.Errorf("not a public record: %w", err)
	}
	if r.Version != recordVersion {
		return r, fmt.Errorf("format version is %d, and this build reads version %d", r.Version, recordVersion)
	}
	return r, r.Check()
}

// LoadRecords reads records' files.
func LoadRecords(paths ...string) ([]Record, error) {
	records := make([]Record, len(paths))
	for i, path := range paths {
		data, err := userfile.ReadText(path, maxRecordBytes)
		if err == nil {
			records[i], err = ParseRecord(data)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return records, nil
}
