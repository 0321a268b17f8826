package job

import (
	"encoding/binary"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

const (
	// DisputePath, under an auditor's address, takes a POST of a record whose client has found its result wrong.
	// The query has the epoch of the dispute, and the client's signature on it.
	DisputePath = "/v1/jobs/dispute"
	// disputeAuditors is how many take one dispute in an epoch. If a third lie, all seven do once in 2,200 times.
	disputeAuditors = 7
)

// DisputeSeats returns the seats of the auditors that take a dispute in an epoch. The client cannot
// choose them, so it cannot have every auditor fetch one job's input.
func DisputeSeats(id mesh.Hash, epoch mesh.Epoch, auditors int) []int {
	return drawSeats("job dispute seat", id, epoch, disputeAuditors, auditors)
}

func (rec Record) disputeDigest(meshID mesh.Hash, epoch mesh.Epoch) mesh.Hash {
	signed := rec.clientDigest(meshID)
	return mesh.Sum("job dispute", signed[:], binary.BigEndian.AppendUint64(nil, uint64(epoch)))
}

// SignDispute returns the client's request that auditors re-run a countersigned record. It is no evidence against the provider.
func (rec Record) SignDispute(client *keys.Secret, meshID mesh.Hash, epoch mesh.Epoch) keys.Signature {
	return client.Sign(rec.disputeDigest(meshID, epoch))
}

// VerifyDispute reports whether the record's client, which is one of clients, has countersigned it and made the signature.
func (rec Record) VerifyDispute(meshID mesh.Hash, clients Clients, epoch mesh.Epoch, signature keys.Signature) bool {
	return rec.VerifyClient(meshID, clients) && clients[rec.Client].Verify(rec.disputeDigest(meshID, epoch), signature)
}
