package page

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/client"
)

// mostChosenEpochs bounds a range. That is over a year of hourly epochs.
const mostChosenEpochs = 10_000

// chosen has the earnings for the range of epochs that a visitor asked for last.
type chosen struct {
	ctx    context.Context
	life   time.Duration
	config Config

	mu     sync.Mutex
	asked  [2]string
	figure *figure[period]
}

// of takes the two ends as they were typed. An empty one is the mesh's first epoch, or its latest.
func (c *chosen) of(from, to string) *figure[period] {
	c.mu.Lock()
	defer c.mu.Unlock()
	if asked := [2]string{from, to}; c.figure == nil || c.asked != asked {
		c.asked, c.figure = asked, newFigure(c.ctx, c.life, func(ctx context.Context) (period, error) { return c.fetch(ctx, from, to) })
	}
	return c.figure
}

func (c *chosen) fetch(ctx context.Context, from, to string) (period, error) {
	standing, err := c.config.Daemon.Standing(ctx)
	if err != nil {
		return period{}, err
	}
	first, latest := c.config.Genesis.Schedule.First, standing.Epoch
	begin, errFrom := strconv.ParseUint(cmp.Or(from, fmt.Sprint(first)), 10, 64)
	end, errTo := strconv.ParseUint(cmp.Or(to, fmt.Sprint(latest)), 10, 64)
	p := period{From: client.Epoch(begin), To: client.Epoch(end)}
	if errFrom != nil || errTo != nil || p.From < first || p.From > p.To || p.To > latest || p.To-p.From >= mostChosenEpochs {
		return p, fmt.Errorf("choose up to %d epochs from %d to %d, the earlier one first", mostChosenEpochs, first, latest)
	}
	err = p.fetch(ctx, c.config.Daemon, standing)
	return p, err
}
