/*
 * Several epochs of four founders, a change of roster, and restores from backups.
 * Run ./check.sh. epoch.pml checks one epoch in detail, with at most one lost disk.
 * This model takes that result as given, and checks what happens when many disks are rolled
 * back whole, so that none is marked. marks.pml checks the marked ones.
 *
 * The story. The founders close epochs 1 and 2, and so hand over to a wholly new roster,
 * which closes later ones and is not modelled further. Once it has taken over, any of the
 * founders may come back with any older folder, the empty one included. They are no faults
 * of the roster in office. They must not certify epoch 1 or 2 again.
 *
 * Closing an epoch is one step, by a quorum of founders that may sign there. Each signer has
 * the verdict before, but need not learn that the epoch has become final.
 *
 * Liar. With LIARS, the fourth founder joins every quorum, vouches for everybody, and tells
 * the archive whatever suits it.
 *
 * Switches:
 *   LIARS        0 or 1
 *   RECENT       the backups are recent by the founders' own clocks
 *   MIRROR       every search reaches a server with the latest head, which keeps the table back
 *   OLD_ARCHIVE  the archive is a backup that knows only the founders; one of them is not restored
 *   BUG_*        break one rule; the check must then fail
 */

#define HONEST (4 - LIARS)
#define QUORUM 3
#define LAST   2 /* the founders' last epoch */
#ifdef BUG_ONE_VOUCHER
#define VOUCHERS 1
#else
#define VOUCHERS 2 /* more than a quorum leaves out */
#endif

byte closed; /* the last final epoch; above LAST, the new roster has signed */

byte final[4]; /* its folder's verdict */
byte shown[4]; /* the latest epoch that it has seen a certificate of */
bit searched[4], vouched[4];

/* These count among the honest founders. */
#define sum(p) ((p(0)) + (p(1)) + (p(2)) + (LIARS == 0 && (p(3))))

#ifdef RECENT
#define recent true
#elif defined(BUG_TIMEOUT)
#define recent true /* after long enough */
#else
#define recent false
#endif

#ifdef BUG_NO_SEARCH
#define hasSearched(i) true
#else
#define hasSearched(i) searched[i]
#endif
#define takesPart(i) (hasSearched(i) && shown[i] <= final[i] && (vouched[i] || recent))

#define signs1(i) (takesPart(i) && final[i] == 0)
#define signs2(i) (takesPart(i) && final[i] == 1)

/* A peer vouches for an auditor if it is running, and has no later verdict. */
#define vouchesFor(j) (j != id && searched[j] && vouched[j] && shown[j] <= final[j] && final[j] <= final[id])
#define knowsMore(j) (final[j] > final[id] || shown[j] > final[id])

proctype Founder(byte id) {
end:	do
	/* It fetches a verdict, or sees only its head. */
	:: d_step { final[id] < closed -> final[id]++ }
	:: d_step { shown[id] < closed -> shown[id]++ }
	/* Every server has answered or failed. */
	:: d_step { !searched[id] ->
		searched[id] = 1;
#if defined(MIRROR) && defined(BUG_NEAR_HEAD_IGNORED)
		shown[id] = (closed > final[id] + 2 -> closed : shown[id])
#elif defined(MIRROR)
		shown[id] = closed
#endif
		}
	:: d_step { !vouched[id] && sum(vouchesFor) + LIARS >= VOUCHERS -> vouched[id] = 1; searched[id] = 1 }
#if defined(OLD_ARCHIVE) && defined(BUG_WORD_FOR_A_QUORUM)
	:: d_step { sum(knowsMore) <= 4 - QUORUM -> vouched[id] = 1 }
#elif defined(OLD_ARCHIVE) && defined(BUG_ONLY_THE_NEWEST_ROSTER)
	/* The archive has since signed a change that removes the first founder, and no longer waits for it. */
	:: d_step { sum(knowsMore) == knowsMore(0) -> vouched[id] = 1 }
#elif defined(OLD_ARCHIVE)
	/* Every founder has answered, and none knows of a later verdict. */
	:: d_step { sum(knowsMore) == 0 -> vouched[id] = 1 }
#elif defined(BUG_FOUNDING_WORD_AGAIN)
	:: d_step { final[id] == 0 -> vouched[id] = 1 }
#else
	/* The archive asks the new roster too. */
	:: d_step { final[id] == closed -> vouched[id] = 1 }
#endif
	od
}

/*
 * Any founders may be restored, provided that a liar, and those that keep running but have
 * yet to learn of the handover, are too few to vouch. Otherwise the restored are lost disks in
 * an epoch that running auditors still have open, and count towards f there.
 */
#define lags(i) (!(set >> i & 1) && final[i] < LAST)
#define stays(i) (!(set >> i & 1) && final[i] >= LAST)
#ifdef OLD_ARCHIVE
#define mayRestore (sum(lags) + LIARS < 2 && sum(stays) > 0)
#else
#define mayRestore (sum(lags) + LIARS < 2)
#endif

proctype Mesh() {
	byte set, i;
	/* The founders' epochs, and the first of the new roster. */
	d_step { sum(signs1) + LIARS >= QUORUM -> closed = 1 };
	d_step { sum(signs2) + LIARS >= QUORUM -> closed = 2 };
	closed = 3;
	atomic {
		select(set : 1 .. 15);
end1:		mayRestore ->
		for (i : 0 .. HONEST - 1) {
			if
			:: set >> i & 1 ->
				searched[i] = 0; vouched[i] = 0; shown[i] = 0;
				do
				:: final[i] > 0 -> final[i]--
				:: break
				od
			:: else
			fi
		}
		set = 0; i = 0
	}
	/* 1. One root: from here on, no quorum can sign a final epoch. */
end2:	sum(signs1) + LIARS >= QUORUM || sum(signs2) + LIARS >= QUORUM -> assert(false)
}

init {
	byte id;
	atomic {
		for (id : 0 .. HONEST - 1) { searched[id] = 1; vouched[id] = 1; run Founder(id) }
		run Mesh()
	}
}
