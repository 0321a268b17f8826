/*
 * One epoch of a roster in office, of which any number lose what they signed. Run ./check.sh.
 * restore.pml is about disks that are rolled back whole, which their auditors cannot tell.
 *
 * Deciding is one step, by a quorum that takes part. It gives the root that
 * one of them remembers, or else a new one. Each then signs in its own time. At any moment an
 * auditor's folder may be restored or emptied, its log damaged, or its table lost.
 *
 * A host may be shown the verdict, only its certificate, or nothing, as when its walk fails halfway.
 * No clock appears, so the result holds however recent the backups seem. No person gives the word.
 *
 * Switches:
 *   N      auditors
 *   BUG_*  break one rule; the check must then fail
 */

#define QUORUM (2 * N / 3 + 1)
#ifdef BUG_ONE_WITNESS_LESS
#define WITNESSES (N - QUORUM)
#else
#define WITNESSES (N - QUORUM + 1)
#endif

byte decided[N]; /* the root in its log, or 0 */
byte stamp[N];   /* the root in its stamp, or 0 */
byte sent[N];    /* the roots that it has ever signed, as bits */
bit final[N];    /* it has the verdict or its certificate */
bit marked[N], waits[N];

#define count(p) n = 0; for (j : 0 .. N - 1) { n = n + (p) }; j = 0
#define takesPart(i) (!waits[i] && !final[i])
#ifdef BUG_MARKED_WITNESS
#define witness(i) true
#else
#define witness(i) (!marked[i])
#endif
#define inSet(i) (set >> i & 1)

active proctype Mesh() {
	byte i, j, n, set, root;
end:	do
	:: atomic {
		select(set : 1 .. (1 << N) - 1); skip;
		d_step {
			count(inSet(j) && takesPart(j));
			if
			:: n >= QUORUM ->
				/* Root 1 is the first, and root 2 any other. */
				count(decided[j] || sent[j]);
				root = (n -> 2 : 1);
				count(inSet(j) && takesPart(j) && decided[j] == 1);
				root = (n -> 1 : root);
				for (j : 0 .. N - 1) { decided[j] = (inSet(j) && takesPart(j) -> root : decided[j]) }
			:: else
			fi;
			j = 0; n = 0; set = 0; root = 0
		}
	}
	:: atomic {
		select(i : 0 .. N - 1);
		if
		/* It signs: if it is marked, only after enough witnesses. 1. One root: no two have a quorum of signatures. */
		:: takesPart(i) && decided[i] && (!stamp[i] || stamp[i] == decided[i]) -> d_step {
#ifndef BUG_SIGNS_FIRST
			count(j != i && witness(j) && stamp[j] == decided[i]);
			root = (!marked[i] || n >= WITNESSES -> decided[i] : stamp[i]);
#else
			root = decided[i];
#endif
			stamp[i] = root; sent[i] = sent[i] | root;
			count(sent[j] & 1); root = n;
			count(sent[j] >> 1);
			assert(root < QUORUM || n < QUORUM)
			}
		/* It is shown a certificate. */
		:: d_step { count(sent[j] & 1); final[i] = final[i] || n >= QUORUM }
		/* Its folder is restored or emptied. */
		:: decided[i] = 0; stamp[i] = 0; final[i] = 0;
#ifndef BUG_NO_MARK
			marked[i] = 1; waits[i] = 1
#endif
		/* Its log is damaged, and it restarts. */
		:: decided[i] = 0; waits[i] = marked[i];
#ifdef BUG_NO_STAMP
			stamp[i] = 0
#endif
		/* It loses the table, and with it all knowledge that the epoch is final. */
		:: final[i] -> final[i] = 0; decided[i] = 0
#ifdef BUG_UNATTENDED_WORD
		/* Every seat answers the archive, and none has the verdict. */
		:: d_step { count(final[j]); waits[i] = waits[i] && n; marked[i] = marked[i] && n }
#endif
		/* Some peers answer its question, and show what they decided. */
		:: waits[i] ->
			select(set : 1 .. (1 << N) - 1); skip;
			d_step {
				count(inSet(j) && j != i && witness(j) && !final[j]);
				waits[i] = n < WITNESSES;
				for (j : 0 .. N - 1) { decided[i] = (!waits[i] && inSet(j) && !final[j] && decided[j] -> decided[j] : decided[i]) };
				j = 0
			}
		fi;
		i = 0; j = 0; n = 0; set = 0; root = 0
	}
	od
}
