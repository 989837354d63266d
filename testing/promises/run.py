#!/usr/bin/env python3
"""Runs networks of 40 nodes under peak load and faults, records what their clients send and get back, and judges that against PROMISES.md.

It exits with 1 if a promise is broken, with 2 if the harness itself failed, and with 3 if the run leaves something undecided or untried.
`judge.py DIR` judges a record again, and `plant.py DIR` tests the judge.
"""

import argparse
import os
import random
import signal
import subprocess
import sys
import threading
import time
import traceback
from pathlib import Path

import acts
import judge
import load
import wire
from clients import Crowd
from cluster import Cluster
from parts import LANES, PARTS
from stage import Stage


def arguments():
    listing = "\n".join(f"  {name:17} {act.__doc__}" for name, act in acts.BY_NAME.items())
    parser = argparse.ArgumentParser(description=__doc__, epilog="acts:\n" + listing, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--binary", type=Path, default=Path("target/release/larkspur"), help="a release build of `larkspur`")
    parser.add_argument(
        "--seed", type=int, default=random.randrange(10**6), help="by default a new one; odd and even seeds play different acts"
    )
    parser.add_argument("--released", type=Path, help="a release of `larkspur`, for the act `upgrade`; see scripts/upgrade")
    parser.add_argument("--previous", type=Path, help="release 0.3.0 of `larkspur`, for the act `rolling_upgrade`")
    parser.add_argument("--out", type=Path, help="a new or empty folder; by default out/promises-SEED")
    parser.add_argument("--acts", type=lambda text: text.split(","), help="play only these acts, separated by commas")
    parser.add_argument("--part", choices=PARTS, help="play only this part's network; with --acts the default is `faults`")
    parser.add_argument("--unjudged", action="store_true", help="only make the record")
    args = parser.parse_args()
    args.out = (args.out or Path(f"out/promises-{args.seed}")).resolve()
    if unknown := set(args.acts or []) - set(acts.BY_NAME):
        parser.error(f"there is no act {', '.join(unknown)}")
    for act, part, option in (("upgrade", "operations", "released"), ("rolling_upgrade", "additions", "previous")):
        if act in (args.acts or [])[1:]:
            parser.error(f"`{act}` must be the first act")
        if not getattr(args, option) and (act in args.acts if args.acts else args.part in (None, part)):
            parser.error(f"the act `{act}` needs --{option}")
    if args.out.exists() and any(args.out.iterdir()):
        parser.error(f"{args.out} is not empty")
    return args


def play(stage, programme):
    cluster, began = stage.cluster, time.time()

    def announce(act):
        print(f"{time.time() - began:4.0f} s  {cluster.out.name}: {act.__name__}", flush=True)
        cluster.log("act", name=act.__name__, stops_payments=hasattr(act, "stops_payments"))

    cluster.log("programme", acts=[act.__name__ for act in programme], checks=[name for act in programme for name in getattr(act, "checks", ())])
    for act in [acts.begin, *(act for act in programme if act is not acts.robbery)]:
        announce(act)
        try:
            act(stage)
        except Exception:  # The record so far is still worth judging.
            cluster.note("harness", False, traceback.format_exc())
        if not stage.calm(act.__name__):
            break
        stage.crowd.depositing = True
    announce(acts.end)
    acts.end(stage)
    if acts.robbery in programme:
        announce(acts.robbery)
        acts.robbery(stage)


def record_every_part(args: argparse.Namespace) -> None:
    """Each part has a process of its own."""
    options = [f"--{name}={getattr(args, name)}" for name in ("binary", "released", "previous", "seed")]
    os.environ[load.WHOLE_CHECK] = str(os.getpid())
    children = {}

    def start(name, *later):
        (args.out / name).mkdir(parents=True)
        children[subprocess.Popen([sys.executable, __file__, *options, "--unjudged", "--part", name, "--out", args.out / name])] = later

    try:
        for lane in LANES:
            start(*lane)
        while children:
            time.sleep(1)
            for child in [child for child in children if child.poll() is not None]:
                if later := children.pop(child):
                    start(*later)
    finally:
        for child in children:
            child.terminate()


def record_one_part(args):
    wire.enter_namespace()
    args.out.mkdir(parents=True, exist_ok=True)
    print(f"Seed {args.seed}, recorded in {args.out}", flush=True)
    rng, crowd = random.Random(args.seed), Crowd(args.seed)
    part = PARTS[args.part or "faults"]
    programme = [acts.BY_NAME[name] for name in args.acts] if args.acts else part.programme(rng, args.seed)
    founder = {acts.upgrade: args.released, acts.rolling_upgrade: args.previous}.get(programme[0])
    released = founder and str(founder.resolve())
    cluster = Cluster(str(args.binary.resolve()), args.out, args.seed, crowd.balances, part, released)
    threading.Thread(target=load.watch, args=[cluster], daemon=True).start()
    try:
        play(Stage(cluster, crowd, rng), programme)
    except Exception:
        cluster.note("harness", False, traceback.format_exc())
    finally:
        crowd.running = crowd.loading = False
        cluster.close()


def main():
    args = arguments()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    if args.acts or args.part:
        record_one_part(args)
    else:
        record_every_part(args)
    return 0 if args.unjudged else judge.report(args.out)


if __name__ == "__main__":
    sys.exit(main())
