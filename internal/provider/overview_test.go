package provider

import "testing"

func TestTheOfferBindsUploadsThatNameNoneAndIsShown(t *testing.T) {
	const size, offered = 100_000, 150_000
	d, data := start(t, func(c *Config) { c.Offered = func() uint64 { return offered } }), randomBytes(1, size)
	check(t, d.sendWithin(0, data))
	wantError(t, d.sendWithin(0, randomBytes(2, size)), "no room")
	d.serves(data)
	space, err := d.Space(t.Context())
	if check(t, err); space.Used != footprint(size) || space.Capacity != offered {
		t.Errorf("the space is %+v", space)
	}
	if o := d.Overview(t.Context()); o.NotReady != nil || o.Received != footprint(size) || o.Downloads == 0 {
		t.Errorf("the overview is %+v", o)
	}
}
