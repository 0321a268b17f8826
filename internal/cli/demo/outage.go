package demo

import (
	"context"
	"fmt"
	"syscall"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// outage kills a provider that holds a copy, and starts it again once a bulletin has suspended it.
func (d *demo) outage() error {
	d.heading("Switch a provider off and on, and watch the bulletins")
	_, holders, err := d.victim()
	if err != nil {
		return err
	}
	p := holders[0] // its copy is corrupted next, so no later step relies on its standing
	v, err := d.client.Latest(d.ctx)
	if err != nil {
		return err
	}
	row, err := v.ProviderNamed(d.ctx, p.name)
	if err != nil {
		return err
	}
	p.end(syscall.SIGKILL)
	took, err := d.awaitSuspension(row.ID, true)
	if err != nil {
		return fmt.Errorf("%s is down, and no bulletin has suspended it: %w", p.name, err)
	}
	d.summary.Suspended = p.name
	d.say("Killed %s. After %v a bulletin suspended it, so clients try it last.", p.name, took)
	if err := d.show("show", "bulletin"); err != nil {
		return err
	}
	if err := d.startProvider(p, memberFlags...); err != nil {
		return err
	}
	if took, err = d.awaitSuspension(row.ID, false); err != nil {
		return fmt.Errorf("%s is back, and still suspended: %w", p.name, err)
	}
	d.say("\nStarted it again. After %v it was no longer suspended.", took)
	return nil
}

// awaitSuspension returns how long it took until a bulletin suspended a provider, or no longer did.
func (d *demo) awaitSuspension(p client.ProviderID, suspended bool) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(d.ctx, patience)
	defer cancel()
	const step = 100 * time.Millisecond
	for began := time.Now(); wait.For(ctx, step); {
		if b, err := d.client.Bulletin(ctx); err == nil && b.Reason(p).Suspends() == suspended {
			return time.Since(began).Round(step), nil
		}
	}
	return 0, ctx.Err()
}
