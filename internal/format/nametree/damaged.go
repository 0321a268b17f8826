package nametree

import "errors"

// WithoutDamaged returns the root of a tree that lacks the damaged nodes which a scan or an edit of the keys from one to another
// would meet. It tells lost of each: its keys came after one key, up to another. Either is empty if there is no such bound.
func (t Tree) WithoutDamaged(log Appender, from, to string, lost func(after, last string)) (Ref, error) {
	discard := func([]byte) (uint64, error) { return 0, nil }
	for { // once a node is gone, its neighbour is the one that a scan meets
		damaged := false
		if _, err := t.copyWithout(discard, from, to, func(_, _ string) { damaged = true }); err != nil || !damaged {
			return t.Root, err
		}
		root, err := t.copyWithout(log, from, to, lost)
		if err != nil {
			return Ref{}, err
		}
		t.Root = root
	}
}

func (t Tree) copyWithout(log Appender, from, to string, lost func(after, last string)) (Ref, error) {
	e, after := &editor{old: t.cursor(), log: log}, ""
	for next := e.old.peek(); next != nil; next = e.old.peek() {
		var err error
		if next.level > 0 && (next.key >= from || e.old.atLast()) && after < to {
			if err = e.old.descend(""); err == nil {
				continue
			} else if !errors.Is(err, ErrDamaged) {
				return Ref{}, err
			}
			lost(after, next.key)
		} else if err = e.add(*next); err != nil {
			return Ref{}, err
		}
		after = next.key
		e.old.skip()
	}
	return e.finish()
}
