package job

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"reflect"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

var (
	laterSchema   = wire.NewSchema("job")
	laterOptional = wire.Optional(laterSchema, 1000, "later", wire.WriteUint[uint64], wire.ReadNonzero)
	laterRequired = wire.Required(laterSchema, 1001, "later", wire.WriteUint[uint64], wire.ReadNonzero)
)

// withFields returns a record that has a field in each of its three lists.
func withFields(tb testing.TB) Record {
	var fields wire.Fields
	laterOptional.Set(&fields, 4)
	j := Program{Client: Tag(client.Public().Sign), MemoryBytes: 1 << 20, OutputBytes: 99, Features: InputFile, Tagged: true, ProgramFields: fields}.On(9, 3, mesh.ItemID{7}, 5, "-w")
	j.JobFields = fields
	rec := SignWith(provider, meshID, j, result.Digest(), fields)
	if err := rec.Countersign(client, meshID, 9); err != nil {
		tb.Fatal(err)
	}
	return rec
}

func TestFieldsTravelInRequestsRepliesAndLists(t *testing.T) {
	rec, plain := withFields(t), sample(t, WordCount)
	plain.Tagged = false
	var w wire.Writer
	list := []Record{plain, rec, plain, rec}
	AppendRecords(&w, list)
	if got := ReadRecords(wire.NewReader("jobs", w.Buf), len(list)); !reflect.DeepEqual(got, list) {
		t.Errorf("the list reads as %+v", got)
	}
	request := NewRequest(client, meshID, provider.Public().Sign, rec.Job)
	if got, err := DecodeRequest(request.Encode()); err != nil || !reflect.DeepEqual(got, request) {
		t.Errorf("the request reads as %+v, %v", got, err)
	}
	reply := append(ReplyHead(rec, result, uint64(len(result.Output))), result.Output...)
	if _, got, err := ReadReply(bytes.NewReader(reply), io.Discard, meshID, provider.Public().Sign, rec.Job); err != nil || got.ResultFields != rec.ResultFields {
		t.Errorf("the reply reads as %+v, %v", got, err)
	}
}

func TestEveryFieldOfARecordIsSigned(t *testing.T) {
	for name, list := range map[string]func(*Record) *wire.Fields{
		"program": func(r *Record) *wire.Fields { return &r.ProgramFields },
		"job":     func(r *Record) *wire.Fields { return &r.JobFields },
		"result":  func(r *Record) *wire.Fields { return &r.ResultFields },
	} {
		rec := withFields(t)
		laterOptional.Set(list(&rec), 5)
		if rec.VerifyProvider(meshID, provider.Public().Sign) || rec.VerifyClient(meshID, clients) {
			t.Errorf("a field of the %s was changed", name)
		}
		laterRequired.Set(list(&rec), 5)
		if _, err := DecodeRecord(rec.Encode()); !errors.Is(err, wire.ErrTooNew) {
			t.Errorf("an unknown required field of the %s: %v", name, err)
		}
	}
}

func FuzzTaggedRecord(f *testing.F) {
	f.Add(withFields(f).Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if rec, err := DecodeRecord(data); err == nil && !bytes.Equal(rec.Encode(), data) {
			t.Errorf("%x encodes as %x", data, rec.Encode())
		}
	})
}

func TestADaemonThatCannotReadATaggedJobIsCalledOld(t *testing.T) {
	rec := withFields(t)
	old := wire.NewReader("job request", rec.Encode())
	old.Version(plainVersion)
	err := refusal(&http.Response{StatusCode: http.StatusUnauthorized, Body: io.NopCloser(strings.NewReader(old.Err().Error()))}, rec.Job)
	if !strings.Contains(err.Error(), "earlier release") {
		t.Errorf("got %v", err)
	}
}
