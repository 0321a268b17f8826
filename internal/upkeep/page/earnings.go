package page

import (
	"context"
	"maps"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/score/reward"
)

// The explorer divides earnings in the same way.
const (
	mostPeriods = 30
	// periodEpochs is a day, with hourly epochs. A mesh that has had mostPeriods epochs or fewer shows each.
	periodEpochs = 24
)

// A period is the earnings of consecutive epochs. Each epoch has client.Whole to share out.
type period struct {
	From, To   client.Epoch
	Paid, Held uint64
	// Withheld is what a pardon would pay.
	Withheld uint64
	// spread is the part of Paid that is for unseen slots, and basis what that went by.
	spread uint64
	basis  reward.Basis
	// countedAt is the verdict that was the latest then.
	countedAt client.Epoch
}

// Whole returns the sum of all providers' shares, and of what nobody earned.
func (p period) Whole() uint64 { return uint64(p.To-p.From+1) * client.Whole }

// fetch fills in a period that has only its ends.
func (p *period) fetch(ctx context.Context, d Daemon, standing Standing) error {
	earned, err := d.Earnings(ctx, standing.Row.ID, p.From, p.To)
	if err != nil {
		return err
	}
	for _, share := range earned.Paid {
		p.Paid += share
	}
	p.spread, p.basis = earned.Spread, earned.Basis
	p.Held, p.Withheld, p.countedAt = earned.Held, earned.Withheld, standing.Epoch
	return nil
}

// periods divides the epochs up to latest, newest first.
func periods(first, latest client.Epoch) (all []period) {
	length := client.Epoch(periodEpochs)
	if latest-first < mostPeriods {
		length = 1
	}
	for end := latest + 1; end > first && len(all) < mostPeriods; {
		from := first + (end-1-first)/length*length
		all, end = append(all, period{From: from, To: end - 1}), from
	}
	return all
}

// history remembers periods, so that each is downloaded again only while some of its pay is held.
type history struct {
	daemon   Daemon
	first    client.Epoch
	provider client.ProviderID
	known    map[client.Epoch]period // by From
	// convictions are those that known goes by. A conviction or a pardon changes the pay of past epochs.
	convictions reward.Convictions
}

// update returns the latest periods, newest first. It ends at the first that the servers no longer keep.
func (h *history) update(ctx context.Context) ([]period, error) {
	standing, err := h.daemon.Standing(ctx)
	if err != nil {
		return nil, err
	}
	if convictions := reward.ConvictionsIn(standing.Row); h.known == nil || h.provider != standing.Row.ID || !maps.Equal(h.convictions, convictions) {
		h.provider, h.known, h.convictions = standing.Row.ID, map[client.Epoch]period{}, convictions
	}
	all := periods(h.first, standing.Epoch)
	for i, p := range all {
		if old := h.known[p.From]; old.To == p.To && (old.Held == 0 || old.countedAt == standing.Epoch) {
			all[i] = old
			continue
		}
		err := p.fetch(ctx, h.daemon, standing)
		if i > 0 && remote.MostLack(err) {
			return all[:i], nil
		} else if err != nil {
			return nil, err
		}
		all[i], h.known[p.From] = p, p
	}
	return all, nil
}
