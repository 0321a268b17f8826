package batch

import (
	"bytes"
	"errors"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

var (
	laterSchema   = wire.NewSchema("batch")
	laterOptional = wire.Optional(laterSchema, 1000, "later", wire.WriteUint[uint64], wire.ReadNonzero)
	laterRequired = wire.Required(laterSchema, 1001, "later", wire.WriteUint[uint64], wire.ReadNonzero)
)

// reopened signs a body in a version, and opens it under some rules.
func reopened(body Body, v Version, rules uint64) (*Batch, error) {
	m := meshtest.New(4)
	m.Genesis.Charter.Params.Rules = rules
	scope := Scope{m.Genesis.ID(), m.Genesis.Schedule.Slots, m.Genesis.Charter}
	return scope.Open(Sign(m.Auditors[0], scope.Mesh, Header{Version: v, Epoch: 1}, body).Bytes())
}

func TestFieldsNeedVersion5AndRules7(t *testing.T) {
	var body Body
	body.SetUndrawn(70)
	laterOptional.Set(&body.Fields, 3)
	if b, err := reopened(body, V5, 7); err != nil || b.Fields != body.Fields || b.Undrawn() != 70 || b.Suspects.Len() > 0 {
		t.Errorf("version 5: %+v, %v", b, err)
	}
	if b, err := reopened(body, V4, 6); err != nil || !b.Fields.IsZero() || b.Undrawn() != 70 {
		t.Errorf("version 4: %+v, %v", b, err)
	}
	if _, err := reopened(body, V5, 6); !errors.Is(err, ErrInvalid) {
		t.Errorf("version 5 under rules 6: %v", err)
	}
	laterRequired.Set(&body.Fields, 3)
	if _, err := reopened(body, V5, 7); !errors.Is(err, wire.ErrTooNew) {
		t.Errorf("an unknown required field: %v", err)
	}
}

// Auditors of earlier releases cannot read one, and all auditors must agree on what is valid.
func TestOnlyVersion5CarriesATaggedJob(t *testing.T) {
	rec := job.Record{Job: job.Job{Program: job.Program{Tagged: true}}}
	for _, evidence := range []Evidence{{Jobs: NewJobList(rec)}, {Claims: []Claim{ClaimOnJob(WrongJob, &rec)}}} {
		if _, err := reopened(Body{Evidence: evidence}, V4, 7); !errors.Is(err, wire.ErrMalformed) {
			t.Errorf("version 4: %v", err)
		}
		if _, err := reopened(Body{Evidence: evidence}, V5, 7); err != nil {
			t.Errorf("version 5: %v", err)
		}
	}
}

func FuzzBodyOfVersion5(f *testing.F) {
	body := Body{Results: Compress([]Result{Passed, {}}), Evidence: someEvidence()}
	body.SetUndrawn(70)
	laterOptional.Set(&body.Fields, 3)
	f.Add(body.EncodeAs(V5))
	f.Fuzz(func(t *testing.T, data []byte) {
		r := wire.NewReader("batch", data)
		if body := readBody(r, V5); r.Close() == nil && !bytes.Equal(body.EncodeAs(V5), data) {
			t.Errorf("%x encodes as %x", data, body.EncodeAs(V5))
		}
	})
}
