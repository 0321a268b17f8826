package job

import (
	"bytes"
	"io"
	"reflect"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

var (
	client, provider = meshtest.Key("client"), meshtest.Key("provider")
	meshID           = mesh.Hash{1}
	clients          = ClientsOf(&mesh.Charter{Clients: []mesh.Client{{Key: client.Public().Sign}}})
	result           = Result{Output: []byte("1 2 3\n")}
)

func sample(t testing.TB, module []byte, args ...string) Record {
	j := NewProgram(client.Public().Sign, module, mesh.DefaultParams()).On(9000, 39_000, mesh.ItemID{7}, 1<<20, args...)
	rec := Sign(provider, meshID, j, result.Digest())
	if err := rec.Countersign(client, meshID, 9001); err != nil {
		t.Fatal(err)
	}
	return rec
}

func TestNoByteOfARecordCanChange(t *testing.T) {
	rec := sample(t, WordCount, "-w")
	if !rec.VerifyClient(meshID, clients) || !rec.VerifyProvider(meshID, provider.Public().Sign) {
		t.Fatal("a true record was refused")
	}
	data := rec.Encode()
	for at := range data {
		data[at] ^= 1
		if changed, err := DecodeRecord(data); err == nil && changed.VerifyClient(meshID, clients) {
			t.Errorf("a change to byte %d passed", at)
		}
		data[at] ^= 1
	}
	if rec.VerifyClient(mesh.Hash{2}, clients) || rec.VerifyProvider(mesh.Hash{2}, provider.Public().Sign) {
		t.Error("the record passed in another mesh")
	}
}

func TestARecordCannotBePaidInALaterEpoch(t *testing.T) {
	rec := sample(t, WordCount)
	if rec.Due++; rec.VerifyClient(meshID, clients) {
		t.Error("the record moved to the next epoch")
	}
	if err := rec.Countersign(provider, meshID, rec.Due); err != nil || rec.VerifyClient(meshID, clients) {
		t.Errorf("the provider countersigned for itself (%v)", err)
	}
	if rec.Countersign(client, meshID, rec.Epoch+MaxDelay+1) == nil || rec.Countersign(client, meshID, rec.Epoch-1) == nil {
		t.Error("a record was made due outside its window")
	}
}

func TestAClientCannotFrameAProvider(t *testing.T) {
	rec := sample(t, WordCount)
	rec.Result = Result{Status: Trapped}.Digest()
	if err := rec.Countersign(client, meshID, rec.Due); err != nil || rec.VerifyProvider(meshID, provider.Public().Sign) {
		t.Errorf("an altered result bears the provider's signature (%v)", err)
	}
}

func TestListsAreCompact(t *testing.T) {
	var records []Record
	for i := range 100 {
		records = append(records, sample(t, []byte{byte(i % 3)}))
	}
	var w wire.Writer
	AppendRecords(&w, records)
	r := wire.NewReader("list", w.Buf)
	if got := ReadRecords(r, 100); r.Close() != nil || !reflect.DeepEqual(got, records) {
		t.Fatalf("the list came back different: %v", r.Close())
	}
	t.Logf("%d bytes for 100 records; %d for one alone", len(w.Buf), len(records[0].Encode()))
	if len(w.Buf) > 200*len(records) {
		t.Error("records take over 200 bytes")
	}
	widest := sample(t, nil, make([]string, MaxArgBytes)...)
	widest.MemoryBytes, widest.OutputBytes, widest.InputSize, widest.Epoch, widest.Due = 1<<63, 1<<63, 1<<63, 1<<62, 1<<62
	if n := len(widest.Encode()); n > MaxRecordBytes {
		t.Errorf("a record of %d bytes is over MaxRecordBytes", n)
	}
}

func TestRequestsAndRepliesNameOneProvider(t *testing.T) {
	j, key := sample(t, WordCount, "a").Job, provider.Public().Sign
	req, err := DecodeRequest(NewRequest(client, meshID, key, j).Encode())
	if err != nil || !reflect.DeepEqual(req.Job, j) || !req.Verify(meshID, key) {
		t.Fatalf("a true request was refused: %v", err)
	}
	if req.Verify(meshID, client.Public().Sign) || req.Verify(mesh.Hash{2}, key) || NewRequest(provider, meshID, key, j).Verify(meshID, key) {
		t.Error("a request passed for another provider, mesh or client")
	}
	if _, _, err := ReadReply(bytes.NewReader(Reply(client, meshID, j, result)), io.Discard, meshID, key, j); err == nil {
		t.Error("a reply passed with another's signature")
	}
}

func TestCheckNamesTheLimit(t *testing.T) {
	for cause, change := range map[string]func(*Job){
		"input":         func(j *Job) { j.InputSize = 1 << 40 },
		"memory":        func(j *Job) { j.MemoryBytes = mesh.DefaultParams().JobMemoryBytes + 1 },
		"output":        func(j *Job) { j.OutputBytes = mesh.DefaultParams().JobOutputBytes + 1 },
		"features":      func(j *Job) { j.Features = knownFeatures + 1 },
		"argument list": func(j *Job) { j.Args = []string{strings.Repeat("x", MaxArgBytes)} },
		"zero byte":     func(j *Job) { j.Args = []string{"\x00"} },
	} {
		j := sample(t, WordCount).Job
		change(&j)
		if err := j.Check(mesh.DefaultParams()); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("want an error about %q, got %v", cause, err)
		}
	}
}

func FuzzRecords(f *testing.F) {
	var w wire.Writer
	AppendRecords(&w, []Record{sample(f, nil, "x"), sample(f, WordCount), sample(f, nil)})
	f.Add(w.Buf)
	f.Add(sample(f, nil).Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		r := wire.NewReader("list", data)
		var w wire.Writer
		if AppendRecords(&w, ReadRecords(r, 10)); r.Close() == nil && !bytes.Equal(w.Buf, data) {
			t.Fatal("a list has two encodings")
		}
		if rec, err := DecodeRecord(data); err == nil && !bytes.Equal(rec.Encode(), data) {
			t.Fatal("a record has two encodings")
		}
	})
}

func FuzzRequestAndReply(f *testing.F) {
	j, key := sample(f, nil).Job, provider.Public().Sign
	f.Add(NewRequest(client, meshID, key, j).Encode(), Reply(provider, meshID, j, result))
	f.Fuzz(func(t *testing.T, header string, reply []byte) {
		if req, err := DecodeRequest(header); err == nil && checkArgs(req.Args) != nil {
			t.Fatal("decoded bad arguments")
		}
		if got, _, err := openReply(reply, meshID, key, j); err == nil && !reflect.DeepEqual(got, result) {
			t.Fatal("a forged result passed")
		}
	})
}

func openReply(reply []byte, meshID mesh.Hash, key keys.SignKey, j Job) (Result, Record, error) {
	var output bytes.Buffer
	result, rec, err := ReadReply(bytes.NewReader(reply), &output, meshID, key, j)
	result.Output = output.Bytes()
	return result, rec, err
}

func TestAReplyThatIsCutChangedOrLengthenedIsRefused(t *testing.T) {
	j, key := sample(t, nil).Job, provider.Public().Sign
	want := Result{ExitCode: 3, Output: bytes.Repeat([]byte("out"), maxReplyHead)}
	reply := Reply(provider, meshID, j, want)
	if got, rec, err := openReply(reply, meshID, key, j); err != nil || !reflect.DeepEqual(got, want) || rec.Result != want.Digest() {
		t.Fatalf("got %+v, %v", got, err)
	}
	for i := range reply {
		changed := bytes.Clone(reply)
		changed[i]++
		for _, bad := range [][]byte{reply[:i], changed, append(bytes.Clone(reply), reply[i])} {
			if _, _, err := openReply(bad, meshID, key, j); err == nil {
				t.Fatalf("a reply of %d bytes passed, spoiled at %d", len(bad), i)
			}
		}
	}
}

// Earlier releases hashed a result in one piece, and read a program's third field as its memory limit.
func TestEarlierReleasesAgreeOnDigestsAndRunNoJobWithAFeature(t *testing.T) {
	output := bytes.Repeat([]byte("x"), 200)
	sum := mesh.Sum("job result", append([]byte{1, 7, 200, 1}, output...))
	got, err := Result{Status: Trapped, ExitCode: 7}.DigestWith(io.NewSectionReader(bytes.NewReader(output), 0, 200))
	if err != nil || got != Digest(sum[:]) {
		t.Errorf("the digest is %x: %v", got, err)
	}
	rec := sample(t, WordCount)
	rec.Tagged = false
	asRead := rec
	rec.Features, asRead.MemoryBytes = InputFile, 1<<40+rec.MemoryBytes
	if again, err := DecodeRecord(asRead.Encode()); err != nil || !reflect.DeepEqual(again, rec) || asRead.ID() != rec.ID() {
		t.Errorf("got %+v, %v", again, err)
	}
	widest := mesh.DefaultParams()
	widest.JobMemoryBytes = 4 << 30
	if asRead.Check(widest) == nil || rec.Check(widest) != nil {
		t.Error("the wrong release runs the job")
	}
}
