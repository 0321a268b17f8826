package takedown

import (
	"cmp"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/withdrawal"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// followersFile is the note that keeps followers.
const followersFile = "takedown-answers.json"

// followers says which silent daemons will refuse withdrawn bytes when they are back: those that joined by invitation, which takes
// the genesis, and those that have answered since the latest takedown. So a large mesh need never have all its holders up at once.
type followers struct {
	// Notices counts the takedowns' notices when the Answers were given. Those say which daemons followed verdicts.
	Notices uint64                   `json:"notices"`
	Answers map[mesh.ProviderID]bool `json:"answers"`
	members map[mesh.ProviderID]settings.Member
}

func loadFollowers(a *archive.Archive) (f followers, err error) {
	var notices uint64
	errNotices := withdrawal.Each(a.Version, func(uint64, withdrawal.Notice) error { notices++; return nil })
	if _, err := a.ReadNote(followersFile, &f); err != nil || f.Notices != notices || f.Answers == nil { // without it, daemons must answer again
		f = followers{Notices: notices, Answers: map[mesh.ProviderID]bool{}}
	}
	f.members, err = settings.Members(a.Version)
	return f, cmp.Or(errNotices, err)
}

func (f followers) has(id mesh.ProviderID) bool {
	if follows, answered := f.Answers[id]; answered {
		return follows
	}
	return f.members[id].Invitation != 0
}

func (f followers) save(a *archive.Archive) error { return a.WriteNote(followersFile, f) }
