package peer

import (
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// Either of a pair may be the one that dials.
func eachWay(t *testing.T, test func(t *testing.T, id mesh.AuditorID)) {
	t.Run("dialled", func(t *testing.T) { test(t, 2) })
	t.Run("dialling", func(t *testing.T) { test(t, 1) })
}

func TestAStandbyIsConnectedButHeardOnlyOnceItTakesOver(t *testing.T) {
	eachWay(t, func(t *testing.T, id mesh.AuditorID) {
		a, old, fresh := startNode(t, 0, nil), startNode(t, id, nil), startNode(t, id, nil)
		fresh.member.Standby = true
		introduce(a, old, fresh)
		for _, n := range []node{a, old, fresh} {
			n.expect(t, Up)
		}
		// The answer to a ping follows whatever was sent before it.
		fresh.Send(0, Urgent, []byte("too early"))
		for round := range uint64(2) {
			fresh.Ping(round + 1)
			eventually(t, "the standby is answered", func() bool { return fresh.Answers(round+1, time.Hour, mesh.Roster{{ID: 0}}) == 1 })
		}
		old.Send(0, Urgent, []byte("old"))
		if got := a.expect(t, Message); string(got.Data) != "old" {
			t.Fatalf("heard %q", got.Data)
		}
		a.Send(id, Urgent, nil)
		old.expect(t, Message)

		fresh.member.Standby = false
		introduce(a, fresh)
		for _, n := range []node{a, fresh} {
			n.expect(t, Down)
			n.expect(t, Up)
		}
		fresh.Send(0, Urgent, []byte("new"))
		if got := a.expect(t, Message); string(got.Data) != "new" {
			t.Fatalf("heard %q", got.Data)
		}
	})
}

func TestAMemberIsFoundAtAnotherOfItsAddresses(t *testing.T) {
	a, b, bystander := startNode(t, 0, nil), startNode(t, 2, nil), startNode(t, 4, nil)
	addr := b.member.Addr
	b.member.Addr = bystander.member.Addr
	introduce(a, b)
	eventually(t, "the first address fails", func() bool { return a.States()[0].Trouble != "" })
	b.member.Also = []string{addr}
	introduce(a, b)
	a.expect(t, Up)
}

func TestAnAuditorGoesByItsFirstRecord(t *testing.T) {
	second := keys.Generate()
	a, b := startNode(t, 0, nil), startNode(t, 2, func(cfg *Config) { cfg.Secrets = append(cfg.Secrets, second) })
	guest := b
	guest.member.ID, guest.member.Key = 4, second.Public().Sign
	introduce(a, b, guest)
	if got := a.expect(t, Up); got.Peer != b.member.ID || len(b.States()) != 1 {
		t.Errorf("it connected as %d, and calls %+v", got.Peer, b.States())
	}
}

func TestIdentifyingAMemberLeavesItsConnection(t *testing.T) {
	a, b := pair(t, nil)
	before := b.linkTo(a.member.ID)
	if key, err := a.Identify(t.Context(), b.member.ID, b.member.Addr); err != nil || key != b.member.Key {
		t.Fatalf("got %x, %v", key, err)
	}
	eventually(t, "the handshake is broken off", func() bool { return b.Stats().Refused == 1 })
	if b.linkTo(a.member.ID) != before {
		t.Error("the connection was displaced")
	}
	if _, err := a.Identify(t.Context(), 4, startNode(t, 4, nil).member.Addr); err == nil {
		t.Error("an auditor that is no member was identified")
	}
}
