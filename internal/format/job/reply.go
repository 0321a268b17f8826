package job

import (
	"bufio"
	"errors"
	"fmt"
	"io"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// maxReplyHead bounds what a reply has before its output.
const maxReplyHead = 128 + MaxFieldBytes

// errUnread marks a reply that broke off.
var errUnread = errors.New("reading the job's result")

// Reply returns the body of a provider's answer: the result, signed.
func Reply(provider *keys.Secret, meshID mesh.Hash, j Job, result Result) []byte {
	rec := Sign(provider, meshID, j, result.Digest())
	return append(ReplyHead(rec, result, uint64(len(result.Output))), result.Output...)
}

// ReplyHead returns all of a reply that comes before its output, which has size bytes.
func ReplyHead(signed Record, result Result, size uint64) []byte {
	var w wire.Writer
	w.Uint(signed.version())
	signed.writeFields(&w, signed.ResultFields)
	w.Fixed(signed.ProviderSignature[:])
	result.writeHead(&w, size)
	return w.Buf
}

// ReadReply reads a reply to j, and verifies the provider's signature. It copies the job's
// output to output as it arrives. If it fails, those bytes must not be used.
func ReadReply(body io.Reader, output io.Writer, meshID mesh.Hash, provider keys.SignKey, j Job) (Result, Record, error) {
	reply := bufio.NewReader(body)
	head, err := reply.Peek(maxReplyHead)
	if err != nil && !errors.Is(err, io.EOF) {
		return Result{}, Record{}, fmt.Errorf("%w: %w", errUnread, err)
	}
	rec := Record{Job: j, Due: j.Epoch}
	r := wire.NewReader("job reply", head)
	r.Version(j.version())
	rec.ResultFields = j.readFields(r, resultFields)
	r.Fixed(rec.ProviderSignature[:])
	result := Result{Status: Status(r.UintUpTo(uint64(OutputLimit))), ExitCode: r.Uint32()}
	size := r.UintUpTo(j.OutputBytes)
	if r.Err() != nil {
		return Result{}, Record{}, r.Err()
	}
	_, _ = reply.Discard(len(head) - r.Left()) // they are in the buffer

	sum := result.beginDigest(size)
	if _, err := io.CopyN(io.MultiWriter(sum, output), reply, int64(size)); err != nil {
		return Result{}, Record{}, fmt.Errorf("%w: %w", errUnread, err)
	}
	if _, err := reply.ReadByte(); err == nil {
		return Result{}, Record{}, fmt.Errorf("%w job reply: bytes follow its output", wire.ErrMalformed)
	}
	rec.Result = Digest(sum.Sum(nil))
	if !rec.VerifyProvider(meshID, provider) {
		return Result{}, Record{}, errors.New("the job's result does not bear the provider's signature")
	}
	return result, rec, nil
}
