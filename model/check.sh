#!/usr/bin/env bash
# Checks the three models exhaustively with spin: first that the promises hold, then
# that each broken rule is found. Needs spin and a C compiler.
set -euo pipefail
models=$(realpath "$(dirname "$0")")
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
status=0
running=()

# check EXPECTED DESCRIPTION SWITCH... runs up to three searches at once. Each may take 4 GiB.
check() {
	if ((${#running[@]} == 3)); then
		wait "${running[0]}" || status=1
		running=("${running[@]:1}")
	fi
	search "$@" &
	running+=($!)
}

search() {
	local expected=$1 description=$2 result=incomplete
	shift 2
	cd "$(mktemp -d "$work/XXXXXX")"
	spin "${@/#/-D}" -a "$models/$model" >spin.log || { cat spin.log; exit 1; }
	cc -O1 -w -DSAFETY -DNOFAIR -DNOREDUCE -DMEMLIM=4096 -o pan pan.c
	./pan -w24 -m100000 >pan.log || true
	if grep -q 'assertion violated' pan.log; then
		result=broken
	elif grep -q 'errors: 0' pan.log && ! grep -qE 'not completed|too small' pan.log; then
		result=holds
	fi
	printf '%-8s %10s states  %s\n' "$result" "$(awk '/states, stored/ {print $1}' pan.log)" "$description"
	if [ "$result" != "$expected" ]; then
		echo "  expected: $expected" >&2
		cat pan.log >&2
		exit 1
	fi
}

model=restore.pml
check holds "restored founders with old verdicts" LIARS=0
check holds "the same, and a liar" LIARS=1
check holds "the same, and a restored archive" LIARS=1 OLD_ARCHIVE
check holds "a restored archive, and no liar" LIARS=0 OLD_ARCHIVE
check holds "recent backups, a liar, and a mirror that keeps the table back" LIARS=1 RECENT MIRROR
check holds "the same without the liar" LIARS=0 RECENT MIRROR

check broken "recent disks rolled back whole that reach nobody, which is the stated limit" LIARS=0 RECENT
check broken "a timeout in place of proof" LIARS=0 BUG_TIMEOUT
check broken "no search after a recent verdict" LIARS=0 RECENT MIRROR BUG_NO_SEARCH
check broken "ignoring a head that is only two ahead" LIARS=0 RECENT MIRROR BUG_NEAR_HEAD_IGNORED
check broken "one peer's word" LIARS=1 BUG_ONE_VOUCHER
check broken "a restored archive that hears only a quorum" LIARS=0 OLD_ARCHIVE BUG_WORD_FOR_A_QUORUM
check broken "a founding word that is given again" LIARS=0 BUG_FOUNDING_WORD_AGAIN
check broken "hearing only the roster that was signed last" LIARS=0 OLD_ARCHIVE BUG_ONLY_THE_NEWEST_ROSTER

model=marks.pml
check holds "any restores, emptied folders, damaged logs and lost tables" N=4

check broken "a restored folder that is not marked" N=4 BUG_NO_MARK
check broken "marked auditors that go by each other's answers" N=4 BUG_MARKED_WITNESS BUG_SIGNS_FIRST
check broken "a marked auditor that signs before its witnesses" N=4 BUG_SIGNS_FIRST
check broken "one witness too few" N=4 BUG_ONE_WITNESS_LESS
check broken "a signed root that is kept only in the log" N=4 BUG_NO_STAMP
check broken "an unattended word for marked folders" N=4 BUG_UNATTENDED_WORD

model=epoch.pml
check holds "one liar; seals, two rounds, roots" LIARS=1 ROUNDS=2
check holds "one liar; three rounds" LIARS=1 ROUNDS=3 NO_SEALS
check holds "one lost disk; seals, one round, roots" LIARS=0 ROUNDS=1 LOSS
check holds "one lost disk; two rounds" LIARS=0 ROUNDS=2 LOSS NO_SEALS PACED
check holds "one liar, and one lost disk that is noticed; three rounds" LIARS=1 ROUNDS=3 LOSS NOTICED NO_SEALS PACED
check holds "the same; seals, one round, roots" LIARS=1 ROUNDS=1 LOSS NOTICED PACED

check broken "sealing before the others after a lost disk" LIARS=1 ROUNDS=1 LOSS NOTICED PACED BUG_SEALS_FIRST
check broken "acknowledging again after a lost disk" LIARS=1 ROUNDS=1 LOSS NOTICED PACED BUG_ACKS_AFTER_LOSS
check broken "a liar's own batch and a lost disk, which is the stated limit" LIARS=1 ROUNDS=1 LOSS NOTICED PACED LYING_AUTHOR
check broken "a liar and a lost disk, which is more than f" LIARS=1 ROUNDS=2 LOSS
check broken "a quorum one too small" LIARS=1 ROUNDS=2 BUG_SMALL_QUORUM
check broken "acknowledging before the sync" LIARS=1 ROUNDS=1 BUG_ACK_BEFORE_SYNC
check broken "acknowledging after the seal" LIARS=1 ROUNDS=1 BUG_ACK_AFTER_SEAL
check broken "a proposer that may drop a batch" LIARS=1 ROUNDS=1 BUG_DROP_BATCH
check broken "voting for a batch that nobody need hold" LIARS=1 ROUNDS=1 BUG_VOTE_UNHELD
check broken "taking a liar's word that a value is held" LIARS=1 ROUNDS=1 BUG_LIARS_WORD
check broken "a forgotten lock" LIARS=1 ROUNDS=2 BUG_FORGET_LOCK
check broken "a lock released by an older quorum" LIARS=1 ROUNDS=3 NO_SEALS BUG_STALE_UNLOCK
check broken "voting at once after a lost disk" LIARS=0 ROUNDS=2 LOSS NO_SEALS PACED BUG_NO_ABSTAINING
check broken "voting before the others have settled" LIARS=1 ROUNDS=2 LOSS NOTICED NO_SEALS PACED BUG_NO_SETTLING

for process in "${running[@]}"; do
	wait "$process" || status=1
done
exit $status
