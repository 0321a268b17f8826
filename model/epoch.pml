/*
 * One epoch of four auditors: acknowledging, sealing, agreeing, signing the
 * root, and recovering from a lost disk. Run ./check.sh.
 *
 * The model follows one batch, so there are two input sets: with it and
 * without it. A verdict is a function of its input set, so a root is named by
 * the same value.
 *
 * Network. Whatever was sent stays available, and nobody has to act on it.
 * That covers loss, delay, reordering and partitions.
 *
 * Liars. A liar has signed everything, so it simply counts towards every
 * quorum. That covers equivocation and withholding. An auditor may prevote any
 * valid value that its lock allows, which covers every proposer.
 *
 * Crashes. An auditor's variables here are its disk. A crash before a sync is a
 * step not taken, and a crash after it is a message lost. All that a restart
 * forgets is what it had heard, and it may hear that again.
 *
 * Switches:
 *   LIARS     0 or 1
 *   ROUNDS    rounds of agreement
 *   LOSS      auditor 0 may once go back to an empty or an older disk
 *   NOTICED   it then knows that it has
 *   LYING_AUTHOR  with NOTICED, the batch is the liar's own
 *   NO_SEALS  start with both values valid, to afford more rounds
 *   PACED     enter rounds as the product does, not at any time; recovery
 *             relies on that to know where it may have voted
 *   BUG_*     break one rule; the check must then fail
 */

#define HONEST (4 - LIARS)
#define F 1
#ifdef BUG_SMALL_QUORUM
#define QUORUM 2
#else
#define QUORUM 3
#endif

#define WITHOUT 0
#define WITH    1

/* A position is 3 * round + step. */
#define WAITING      0
#define PREVOTED     1
#define PRECOMMITTED 2

typedef Disk {
	bit holds;      /* the batch */
	bit closed;     /* no more acknowledgements */
	byte at;        /* position */
	byte locked;    /* 1 + the round of the lock, or 0 */
	bit lock;
	bit rooted      /* has signed a root */
}

Disk disk[HONEST];

/* Bit masks of signers. */
byte acks;
byte seals[2];

/*
 * Tallies: twice the number of signers. Only an auditor that loses its disk
 * could be counted again, so it alone has a bit, the lowest.
 */
byte prevotes[2 * ROUNDS];
byte precommits[2 * ROUNDS];
byte roots[2];

#ifdef LOSS
bit lost, unaware, owed;
byte recovering;
#define forgetful (id == 0)
#else
#define forgetful 0
#define recovering 0
#define unaware 0
#endif

#define count(m)      (((m) & 1) + ((m) >> 1 & 1) + ((m) >> 2 & 1) + ((m) >> 3 & 1))
#define quorum(m)     (count(m) + LIARS >= QUORUM)
#define enough(t)     (((t) & 1) + ((t) >> 1) + LIARS >= QUORUM)
#define add(t)        t = (forgetful -> t | 1 : t + 2)
#define backed(r, v)  ((r) < ROUNDS && enough(prevotes[2 * ((r) % ROUNDS) + (v)]))
#define decided(r, v) ((r) < ROUNDS && enough(precommits[2 * ((r) % ROUNDS) + (v)]))

#define me    disk[id]
#define BIT   (1 << id)
#define round (me.at / 3)
#define step  (me.at % 3)

/*
 * A value is the union of a quorum of seals. An auditor votes for one that it
 * holds, or that is available: a quorum has said that it holds it, or a quorum has
 * prevoted it. Saying that a value is available adds no case, since the first
 * honest auditor to say so has seen one of those quorums.
 */
#define holders (disk[0].holds + disk[1].holds + disk[2].holds + (LIARS || disk[HONEST - 1].holds))
#ifdef BUG_LIARS_WORD
#define available (holders >= F)
#else
#define available (holders >= QUORUM || backed(0, WITH) || backed(1, WITH))
#endif
#if defined(NO_SEALS)
#define votable(v) true
#elif defined(BUG_DROP_BATCH)
#define votable(v) (quorum(seals[WITH] | seals[WITHOUT]) && (v == WITHOUT || me.holds))
#elif defined(BUG_VOTE_UNHELD)
#define votable(v) (v == WITHOUT && quorum(seals[WITHOUT]) || v == WITH && quorum(seals[WITH] | seals[WITHOUT]))
#else
#define votable(v) (v == WITHOUT && quorum(seals[WITHOUT]) || \
	v == WITH && (me.holds || available) && quorum(seals[WITH] | seals[WITHOUT]) && (LIARS || seals[WITH]))
#endif

/* The locking rule: another value needs a quorum of prevotes since the lock. */
#ifdef BUG_STALE_UNLOCK
#define since(r) ((r) <= round)
#else
#define since(r) ((r) >= me.locked && (r) <= round)
#endif
#define allowed(v) (!me.locked || me.lock == v || \
	since(0) && backed(0, v) || since(1) && backed(1, v) || since(2) && backed(2, v))

/* How many auditors, a liar included, have reached position p. */
#define reached(p) ((disk[0].at >= (p)) + (disk[1].at >= (p)) + (disk[2].at >= (p)) + \
	(LIARS || disk[HONEST - 1].at >= (p)))

#define anyDecision(v) (decided(0, v) || decided(1, v) || decided(2, v))
#define awake (id != 0 || !recovering)

/*
 * After a noticed loss, it first holds what the author has reported since, or all that a
 * quorum of others have sealed. The author is auditor 1, or a liar that reports nothing.
 */
#if defined(NOTICED) && !defined(LYING_AUTHOR)
#define made (id == 1 || disk[1].holds)
#define reported disk[1].holds
#else
#define made true
#define reported false
#endif
#if defined(NOTICED) && !defined(BUG_SEALS_FIRST)
#define maySeal (id != 0 || !owed || me.holds || quorum(seals[WITHOUT] & 14))
#else
#define maySeal true
#endif

inline promises() {
	/* 1. One root. Two decisions would already be one too many. */
	assert(!(enough(roots[WITH]) && enough(roots[WITHOUT])));
	assert(!(anyDecision(WITH) && anyDecision(WITHOUT)));
#ifndef NO_SEALS
	/* 2. Acknowledged means included, and somebody honest has the bytes. */
	assert(!(quorum(acks) && anyDecision(WITHOUT)));
	assert(!anyDecision(WITH) || disk[0].holds || disk[1].holds || disk[2].holds || disk[HONEST - 1].holds)
#endif
}

/* Nobody signs twice, unless it has lost state and no peer showed it so. */
#define cast(votes, v, next) \
	assert(!forgetful || !(votes[2 * round + 1 - v] & 1) || unaware); \
	add(votes[2 * round + v]); \
	me.at = 3 * round + next

inline prevote(v) {
	cast(prevotes, v, PREVOTED)
}

inline precommit(v) {
#ifndef BUG_FORGET_LOCK
	me.locked = round + 1;
	me.lock = v;
#endif
	cast(precommits, v, PRECOMMITTED)
}

inline signRoot(v) {
	me.rooted = 1;
	add(roots[v])
}

proctype Auditor(byte id) {
end:	do
#ifndef NO_SEALS
	/* The batch arrives. It is acknowledged only before the seal. */
	:: d_step { awake && made && !me.holds ->
#ifndef BUG_ACK_BEFORE_SYNC
		me.holds = 1;
#endif
#ifndef BUG_ACK_AFTER_SEAL
		acks = acks | (me.closed -> 0 : BIT);
#else
		acks = acks | BIT;
#endif
		promises() }
	/* Seal, or seal again with more. */
	:: d_step { awake && maySeal && !(seals[me.holds] & BIT && me.closed) ->
		me.closed = 1; seals[me.holds] = seals[me.holds] | BIT; promises() }
#endif
	:: d_step { awake && step == WAITING && votable(WITH) && allowed(WITH) -> prevote(WITH); promises() }
	:: d_step { awake && step == WAITING && votable(WITHOUT) && allowed(WITHOUT) -> prevote(WITHOUT); promises() }
	:: d_step { awake && step != PRECOMMITTED && votable(WITH) && backed(round, WITH) -> precommit(WITH); promises() }
	:: d_step { awake && step != PRECOMMITTED && votable(WITHOUT) && backed(round, WITHOUT) -> precommit(WITHOUT); promises() }
#ifdef PACED
	/* A timeout passes a step without a vote. */
	:: d_step { awake && step != PRECOMMITTED -> me.at++ }
	/* The next round begins after a quorum has finished this one, or an honest auditor is there. */
	:: d_step { awake && round + 1 < ROUNDS &&
		(step == PRECOMMITTED && reached(me.at) >= QUORUM || reached(3 * (round + 1)) > F) ->
		me.at = 3 * (round + 1) }
#else
	:: d_step { awake && round + 1 < ROUNDS -> me.at = 3 * (round + 1) }
#endif
#ifndef NO_SEALS
	:: d_step { awake && !me.rooted && anyDecision(WITH) && me.holds -> signRoot(WITH); promises() }
	:: d_step { awake && !me.rooted && anyDecision(WITHOUT) -> signRoot(WITHOUT); promises() }
#endif
	od
}

#ifdef LOSS
#undef me
#define me disk[0]

/* The latest position that the others show. It hears them all, and a liar hides the past. */
#define later(a, b) ((a) > (b) -> (a) : (b))
#define reach later(later(disk[1].at, disk[2].at), disk[HONEST - 1].at)
#define settled(p) (disk[1].at >= (p) && disk[2].at >= (p) && disk[HONEST - 1].at >= (p))

inline takeLock(i) {
	if
	:: disk[i].locked > me.locked -> me.locked = disk[i].locked; me.lock = disk[i].lock
	:: else
	fi
}

/* Auditor 0 goes back to any older disk, the empty one included. */
proctype Loss() {
	byte r;
end:	do
	:: atomic { !lost ->
		lost = 1; recovering = 1; me.rooted = 0;
		do
		:: me.holds -> me.holds = 0
		:: me.closed -> me.closed = 0
		:: me.locked -> me.locked = 0; me.lock = 0
		:: me.at > 0 -> me.at--
		:: break
		od }
	/* Nothing that it had signed reached the peers that answer, so it carries on. */
#ifndef NOTICED
	:: d_step { recovering == 1 -> recovering = 0; unaware = 1 }
#endif
	/* It notices, and passes every round that the others could have let it enter. */
	:: d_step { recovering == 1 ->
		recovering = 2; owed = reported;
#ifndef BUG_ACKS_AFTER_LOSS
		me.closed = 1;
#endif
#ifndef PACED
		unaware = 1;
#endif
#ifndef BUG_NO_ABSTAINING
		r = later(round, (reach + 1) / 3);
		me.at = 3 * (r < ROUNDS -> r : ROUNDS - 1) + PRECOMMITTED;
#endif
		/* The end of the last round in which one of them had prevoted. */
		r = (reach -> (reach - 1) / 3 * 3 + PRECOMMITTED : 0);
#ifdef BUG_NO_SETTLING
		r = 0;
#endif
		}
	/* Once they are all past that, it takes the latest of their locks. */
	:: d_step { recovering == 2 && settled(r) ->
		takeLock(1); takeLock(2); takeLock(HONEST - 1);
		recovering = 0; r = 0 }
	od
}
#endif

init {
	byte id;
	atomic {
		for (id : 0 .. HONEST - 1) { run Auditor(id) }
#ifdef LOSS
		run Loss()
#endif
	}
}
