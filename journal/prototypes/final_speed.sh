#!/usr/bin/env bash
# The runs of journal/checks/final-speed.md, for a machine with 32 cores. Each call of `old` or `new` takes the next seeds.
# The runs of a call start at different times, so that their peaks do not meet. It needs first_block.py from final-figures.patch.
#
#     NEW=LARKSPUR RELEASE=LARKSPUR FIRST=LARKSPUR OUT=DIR final_speed.sh old | new
set -uo pipefail
root=$(realpath "$(dirname "$0")/../..")
here=$root/journal/prototypes
export TMPDIR=$OUT PYTHONPATH=$root/testing:${PYTHONPATH:-}
mkdir -p "$OUT"
echo >> "$OUT/$1.calls"
turn=$(wc -l < "$OUT/$1.calls")
dir=$OUT/$1-$turn
mkdir "$dir"
binary=$RELEASE
[[ $1 == old ]] || binary=$NEW

# play NAME CORES DELAY COMMAND...
play() {
    (sleep "$3"; taskset -c "$2" timeout -s INT -k 20 $((${LIMIT:-720} - $3)) "${@:4}" > "$dir/$1.txt" 2>&1) &
}

hard=(bench hard-hour --epoch-blocks 300 --seed $((9710 + turn)))
play hard 0-15 0 "$binary" "${hard[@]}" --out "$dir/hard"
if [[ $1 == old ]]; then
    play first 0-15 110 "$FIRST" "${hard[@]}" --out "$dir/first"
elif [[ ${PEAKS:-} ]]; then
    play peaks 0-15 20 "$NEW" bench hard-hours --speed 60 --epoch-blocks 300 --nodes 8 --keys 200 --share-derivations \
        --seed $((9220 + turn)) --out "$dir/peaks"
fi
play flood 16-23 0 python3 "$here/stormy_backlog.py" "$binary" flood $((7140 + turn)) "$dir/flood"
play cold 16-23 115 "$root/scripts/large-recycle" "$binary" cold $((7830 + turn)) "$dir/cold"
play hours 24-31 0 python3 "$here/stormy_backlog.py" "$binary" hours $((7140 + turn)) "$dir/hours"
play warned 24-31 115 "$root/scripts/large-recycle" "$binary" warned $((7830 + turn)) "$dir/warned"
wait

for name in hard first peaks flood hours cold warned; do
    [[ -e $dir/$name.txt ]] || continue
    {
        case $name in
        hard | first)
            python3 "$here/final-figures/first_block.py" "$dir/$name" | head -n 4
            jq -c '.figures.recycles[0] | [.coins, .ideal_blocks_to_last_sweep]' "$dir/$name/report.json"
            jq -cS .events "$dir/$name/scenario.json" | md5sum | cut -c -4 ;;
        peaks) echo "$name $(python3 "$here/backlog_luck.py" "$dir/$name")" ;;
        flood | hours) echo "$name $(python3 "$here/backlog_luck.py" "$dir/$name/results")" ;;
        *) echo "$name $(python3 "$here/recycle_timeline.py" "$dir/$name/run")" ;;
        esac
        grep -q 'Every promise held' "$dir/$name.txt" || grep -iE 'saved,|^broken|^unfinished|^error' "$dir/$name.txt" | tail -n 2 | cut -c -150
    } 2> "$dir/$name.errors" > "$dir/$name.line" &
done
wait
tail -qn 1 "$dir"/*.errors | cut -c -90
cat "$dir"/*.line
rm -rf "$dir"
