package page

import (
	"errors"
	"fmt"

	"github.com/dustin/go-humanize"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/relayed"
)

// A trouble is something that the operator should know of, with its cause and what to do about it.
type trouble struct {
	Title, Cause, Next string
	// Urgent means that it costs pay now.
	Urgent bool
	// Named has the first of the copies that it is about, and Copies counts them all.
	Named  []client.ItemID
	Copies int
}

// Troubles returns all that the page's figures show.
func (v view) Troubles() (all []trouble) {
	for _, find := range []func() *trouble{v.unreachable, v.failingInspections, v.absentCopies, v.damagedCopies, v.lostCopies, v.noRoom, v.leaving} {
		if found := find(); found != nil {
			all = append(all, *found)
		}
	}
	return all
}

func (v view) unreachable() *trouble {
	t, row := trouble{Title: "Cannot be reached", Urgent: true}, v.Standing.Value.Row
	switch err := v.Reach.Err; {
	case v.Reach.Known || v.Standing.Value.Stage >= MayStop:
		return nil
	case err != nil && !errors.Is(err, ErrUntested):
		t.Cause = fmt.Sprintf("The archive's reception called the listed address, and failed: %v.", err)
	case err != nil && row.Challenges > 0 && row.Challenges == row.Silences:
		t.Cause = fmt.Sprintf("No auditor got an answer in epoch %d.", v.Standing.Value.Epoch)
	default:
		return nil
	}
	t.Next = fmt.Sprintf("Check that your router forwards TCP port %d to this machine, and that its firewall lets that in.", v.Port)
	if address, err := relayed.Parse(row.URL); err == nil && len(address.Relays) > 0 {
		t.Next += " The relays do not reach this daemon either, so also check that it can connect out."
	} else {
		t.Next += " If your public address has changed, the archive must list the new one; a daemon that has joined by invitation asks for that by itself."
	}
	return &t
}

// OnlyRelayed reports whether the listed address has no way but relays.
func (v view) OnlyRelayed() bool {
	address, err := relayed.Parse(v.Standing.Value.Row.URL)
	return err == nil && address.Direct == ""
}

func (v view) failingInspections() *trouble {
	w := v.Overview.Value.Warning
	if w == nil || v.Standing.Value.Row.Convicted() {
		return nil
	}
	return &trouble{
		Title: "Failing the archive's inspections", Urgent: w.Percent == 100,
		Cause: fmt.Sprintf("The tests say that this provider %s. They are %d%% of the way to a penalty, which ends its pay. Each test that it passes takes that back a little.", w.Failing.Fault(), w.Percent),
		Next:  w.Failing.Remedy(),
	}
}

func (v view) absentCopies() *trouble {
	n := v.Overview.Value.Unserved.Absent
	if n == 0 {
		return nil
	}
	return &trouble{
		Title: copies(n, "absent"), Urgent: true, Copies: n, Named: v.Overview.Value.UnservedIDs.Absent,
		Cause: "The daemon cannot open their files. A disk may be unplugged or hung, or the files deleted. They earn nothing meanwhile, and you are judged on the rest.",
		Next:  "Mount the disk, or put the files back, and the daemon serves them again by itself. If they are gone for good, do nothing: the archive replaces them.",
	}
}

func (v view) damagedCopies() *trouble {
	n := v.Overview.Value.Unserved.Damaged
	if n == 0 {
		return nil
	}
	return &trouble{
		Title: copies(n, "damaged"), Urgent: true, Copies: n, Named: v.Overview.Value.UnservedIDs.Damaged,
		Cause: "Their files have wrong or unreadable bytes. They earn nothing meanwhile, and you are judged on the rest.",
		Next:  "Check the disk's health. If you restore the files from a backup, the daemon reads them whole and serves them again. Otherwise the archive replaces them.",
	}
}

func (v view) lostCopies() *trouble {
	n := int(v.Standing.Value.Row.Lost)
	if n == 0 {
		return nil
	}
	return &trouble{
		Title: copies(n, "marked lost"), Urgent: true, Copies: n, Named: v.Lost.Value,
		Cause: fmt.Sprintf("The verdict of epoch %d has them as missing or wrong, so they earn nothing.", v.Standing.Value.Epoch),
		Next:  "Check the disk's health. The archive replaces them, or lists them again once it has read them whole from you.",
	}
}

func copies(n int, state string) string {
	if n == 1 {
		return "1 copy is " + state
	}
	return fmt.Sprintf("%d copies are %s", n, state)
}

func (v view) noRoom() *trouble {
	space := v.Space.Value
	more, less := "start the daemon with a higher --capacity", "ask the archive to place less here"
	if v.Joined {
		more = "offer more, as with " + offer(2*space.Used)
		less = "offer less, as with " + offer(space.Used)
	}
	switch {
	case !v.Space.Known || v.Standing.Value.Stage != InService:
	case space.Capacity > 0 && space.Used >= space.Capacity:
		return &trouble{
			Title: "Your offer is used up",
			Cause: fmt.Sprintf("The store has the %s that you offered, so it takes no new copies.", humanize.Bytes(space.Capacity)),
			Next:  "To take more, " + more + ". Otherwise do nothing.",
		}
	case space.DiskFull():
		return &trouble{
			Title: "The disk is too full to take copies",
			Cause: fmt.Sprintf("It has %s free, and the daemon leaves %s of that alone. What you hold is still served and paid for.", humanize.Bytes(space.Free), humanize.Bytes(space.MinFree)),
			Next:  "Free some space on that disk, or lower --min-free. If you cannot, " + less + ".",
		}
	}
	return nil
}

// offer returns the command that offers at least so many bytes.
func offer(bytes uint64) string {
	return fmt.Sprintf("'auditmesh provider set --capacity %dMB'", bytes/humanize.MByte+1)
}

func (v view) leaving() *trouble {
	switch standing := v.Standing.Value; {
	case standing.Stage == Leaving && standing.Row.Standing == client.Retired:
		return &trouble{Title: "Leaving", Cause: "The archive has retired this provider, and that is not yet in force.", Next: "Keep the daemon running for two more verdicts."}
	case standing.Stage == Leaving:
		return &trouble{
			Title: "Leaving", Cause: "The archive is moving your copies to others, and still depends on them. You are paid meanwhile.",
			Next: "Keep the daemon running until this page says otherwise. 'auditmesh provider leave --cancel' takes it back.",
		}
	case standing.Stage == MayStop:
		return &trouble{
			Title: "Keep the store", Cause: "This provider is retired, and is not challenged any more. The archive may still list it again.",
			Next: "You may switch the daemon off. Keep its folder until 'auditmesh provider status' says that you may delete it.",
		}
	}
	return nil
}
