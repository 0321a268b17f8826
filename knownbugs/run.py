#!/usr/bin/env python3
"""Runs the cases of the README's known issues, which are expected to fail.

Run it as root from the project's root, after `make build`. Each case gets a network and
mounts of its own, and needs about one idle core. It exits with 1 if a case cannot be set
up, or if one passes that does not depend on chance: that bug is fixed, so delete its case
and its line in the README. With --control the trigger is left out, and all must pass.
"""

import argparse
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
CASE_SECONDS = 1200
# These show their bug in most runs, and not in all.
BY_CHANCE = {"head_changes", "unreadable_block", "move_in_split_fails", "slow_disk"}
# Some cases must hit a narrow moment, and say so when they have missed it.
SET_UP_TRIES = 5


def is_case(path: Path) -> bool:
    return path.stem != "rig" and not path.stem.endswith("_lib")


def attempt(case: Path, control: bool) -> tuple[str, str]:
    """Runs a case once, and returns its outcome and its last line."""
    program = str(Path("bin/auditmesh").resolve())
    env = dict(os.environ, AM=program, AUDITMESH=program, PYTHONDONTWRITEBYTECODE="1")
    env["PATH"] += os.pathsep + str(Path(".tools/bin").resolve())
    if control:
        env["CONTROL"] = "1"
    alone = ["unshare", "--net", "--mount", "sh", "-c", 'ip link set lo up && exec python3 "$0"']
    done = subprocess.run(
        ["timeout", "-k", "10", str(CASE_SECONDS), *alone, str(case)],
        env=env, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
        text=True, errors="replace", check=False,
    )  # fmt: skip
    lines = done.stdout.strip().splitlines() or [""]
    crashed = "Traceback (most recent call last):" in lines[-30:]
    outcome = "not run" if crashed else {0: "passes", 1: "fails"}.get(done.returncode, "not run")
    return outcome, lines[-1]


def run(case: Path, control: bool) -> bool:
    """Runs a case, prints its outcome, and returns whether that was the expected one."""
    for _ in range(SET_UP_TRIES):
        outcome, said = attempt(case, control)
        if outcome != "not run":
            break
    expected = {"passes"} if control else {"fails", "passes"} if case.stem in BY_CHANCE else {"fails"}
    as_expected = outcome in expected
    print(f"{outcome if as_expected else outcome.upper():7} {case.relative_to(HERE)}: {said[:200]}", flush=True)
    return as_expected


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("-j", type=int, default=max(1, len(os.sched_getaffinity(0)) // 2), help="cases at once")
    parser.add_argument("--control", action="store_true")
    parser.add_argument("cases", nargs="*", type=Path, help="default: all")
    options = parser.parse_args()
    cases = [case.resolve() for case in options.cases] or sorted(filter(is_case, HERE.glob("*/*.py")))
    with ThreadPoolExecutor(options.j) as pool:
        surprises = list(pool.map(lambda case: run(case, options.control), cases)).count(False)
    print(f"{len(cases) - surprises} of {len(cases)} cases did as expected")
    return 1 if surprises else 0


if __name__ == "__main__":
    sys.exit(main())
