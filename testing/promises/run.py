#!/usr/bin/env python3
"""Runs a network of 41 processes under peak load and faults, records what its clients send and get back, and judges that against PROMISES.md.

It exits with 1 if a promise is broken, and with 2 if the harness itself failed. `judge.py DIR` judges a record again, and `plant.py DIR` tests the judge.
"""

import argparse
import random
import signal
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
from stage import Stage


def arguments():
    listing = "\n".join(f"  {name:17} {act.__doc__}" for name, act in acts.BY_NAME.items())
    parser = argparse.ArgumentParser(description=__doc__, epilog="acts:\n" + listing, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--binary", type=Path, default=Path("target/release/larkspur"), help="a release build of `larkspur`")
    parser.add_argument(
        "--seed", type=int, default=random.randrange(10**6), help="by default a new one; odd and even seeds play different acts"
    )
    parser.add_argument("--released", type=Path, help="release 0.1.0 of `larkspur`, for the act `upgrade`; see scripts/upgrade")
    parser.add_argument("--out", type=Path, help="a new or empty folder; by default out/promises-SEED")
    parser.add_argument("--acts", type=lambda text: text.split(","), help="play only these acts, separated by commas")
    args = parser.parse_args()
    args.out = (args.out or Path(f"out/promises-{args.seed}")).resolve()
    if unknown := set(args.acts or []) - set(acts.BY_NAME):
        parser.error(f"there is no act {', '.join(unknown)}")
    if bool(args.released) != ((args.acts or [])[:1] == ["upgrade"]):
        parser.error("--released goes with --acts that begin with `upgrade`")
    if args.out.exists() and any(args.out.iterdir()):
        parser.error(f"{args.out} is not empty")
    return args


def play(stage, programme):
    cluster, began = stage.cluster, time.time()

    def announce(act):
        print(f"{time.time() - began:4.0f} s  {act.__name__}", flush=True)
        cluster.log("act", name=act.__name__, stops_payments=hasattr(act, "stops_payments"))

    for act in [acts.begin, *programme]:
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


def main():
    args = arguments()
    wire.enter_namespace()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    args.out.mkdir(parents=True, exist_ok=True)
    print(f"Seed {args.seed}, recorded in {args.out}", flush=True)
    rng, crowd = random.Random(args.seed), Crowd(args.seed)
    cluster = Cluster(str(args.binary.resolve()), args.out, args.seed, crowd.balances, args.released and str(args.released.resolve()))
    threading.Thread(target=load.watch, args=[cluster], daemon=True).start()
    try:
        play(Stage(cluster, crowd, rng), [acts.BY_NAME[name] for name in args.acts] if args.acts else acts.programme(rng, args.seed))
    except Exception:
        cluster.note("harness", False, traceback.format_exc())
    finally:
        crowd.running = crowd.loading = False
        cluster.close()
    return judge.report(args.out) if (args.out / "chains.json").exists() else 2


if __name__ == "__main__":
    sys.exit(main())
