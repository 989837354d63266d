#!/bin/bash
# Compares catching up with release 0.1.0, on a machine with 32 cores and 64 GB of free memory. It takes about twelve minutes.
#
#     catch_up.sh RELEASE NEW OUT
#
# RELEASE and NEW are copies of the two sources, and NEW gets patched. OUT is a directory in memory. Each empty node has four cores to itself.
old=$(realpath "$1") new=$(realpath "$2") out=$3
here=$new/journal/prototypes release=$old/target/release/larkspur
mkdir -p "$out"
aside() { taskset -c 16-31 "$@"; }
# The arguments are a name for the results, and those of catch_up.py.
catch_up() { aside timeout 400 python3 "$here/catch_up.py" "$out/$2" "${@:3}" >"$out/$1.txt" 2>&1; }
thrice() { printf '%s\n' "$out/larkspurd"{,,} | catch_up "$1" "$2" "$3" "$out/larkspurd" 12-15 "$4" --keep; }

(cd "$old" && cargo build -q --release -p larkspur) || exit
"$release" history write "$out/released" --epochs 100 >/dev/null &
writer=$!
cd "$new" && cargo build -q --release -p larkspur && cp target/release/larkspur "$out" || exit
aside "$out/larkspur" history write "$out/own" --epochs 100 >/dev/null &
own=$!
cargo build -q --release -p larkspurd --bin larkspurd && cp target/release/larkspurd "$out" || exit
patch -p1 <"$here/busy-history.patch" && cargo build -q --release -p larkspur
aside target/release/larkspur history write "$out/busy" --epochs 20 --accounts 100000 >/dev/null &
busy=$!

wait $writer
for run in 0 1 2; do
    catch_up "release-$run" released "$release" "$release" $((4 * run))-$((4 * run + 3)) $((21000 + 100 * run)) &
done
thrice new released "$release" 22000
wait $busy
thrice new-busy busy "$new/target/release/larkspur" 22100
wait $own
{ du -sb "$out/own/node/store" && aside timeout 90 "$out/larkspur" history measure "$out/own" --no-sync --blocks 20; } >"$out/ready.txt" 2>&1
wait
