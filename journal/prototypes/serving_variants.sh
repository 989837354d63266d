#!/bin/bash
# Measures each change of the fourth round of serving by itself, on 32 cores. Run it in a copy of the source, which it patches.
#
#     serving_variants.sh build | serving "VARIANTS" "VARIANTS" | hours SEED VARIANT...
#
# `serving` plays its two lists side by side on 16 cores each, and `hours` up to four short hard hours on 8 each.
bin=$PWD/variants
build() {
    local began=$SECONDS
    cargo build -q --release -p larkspur && cp target/release/larkspur "$bin/$1" &&
        echo "$1 built in $((SECONDS - began)) s, $(du -m "$bin/$1" | cut -f1) MiB" >>"$bin/builds"
}
with_mimalloc() {
    patch -sp1 <journal/prototypes/mimalloc.patch
    sed -i 's/^default = \["lab"/&, "mimalloc"/' crates/larkspur/Cargo.toml
    build "$1"
}
with_lto() {
    cd "$bin/$1-source" && export CARGO_PROFILE_RELEASE_LTO=$1 CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1 && build "$1"
}
# Prints, for reads, single requests and batches, the rate, the p99 in ms and the CPU time in µs. Reads also have the peak in MiB.
serving() {
    for variant in $2; do
        line=$variant
        for part in "reads --speed 15 --nodes 4 --seconds 3" "submissions --nodes 2" "batches --nodes 2"; do
            line+=" |$(taskset -c "$1" timeout 70 "$bin/plain" bench serving $part --node-binary "$bin/$variant" 2>/dev/null |
                awk '/^[a-z]*_(per_second|p99_ms|cpu_us|peak_mib)/ { printf " %.0f", $2 }')"
        done
        echo "$line"
    done
}

case $1 in
build)
    mkdir -p "$bin"/{thin,fat}-source && cargo fetch -q
    for it in thin fat; do tar -c --exclude ./variants --exclude ./target . | tar -x -C "$bin/$it-source"; done
    (with_lto thin && with_mimalloc thin-mimalloc) &
    (with_lto fat) &
    build plain || exit
    sed -i.kept '/set_tcp_mss/d' crates/node/src/http/listener.rs && build long-segments
    cat crates/node/src/http/listener.rs.kept >crates/node/src/http/listener.rs
    sed -i.kept 's/NonZero::get) }/NonZero::get).min(3) }/' crates/node/src/threads.rs && build three-threads
    cat crates/node/src/threads.rs.kept >crates/node/src/threads.rs
    with_mimalloc mimalloc
    wait
    ;;
serving)
    serving 0-15 "$2" &
    serving 16-31 "$3"
    wait
    ;;
hours)
    first=0
    for variant in "${@:3}"; do
        taskset -c $first-$((first + 7)) timeout --foreground -k 5 -s INT 210 "$bin/plain" bench hard-hour --epoch-blocks 120 --hours 1 \
            --seed "$2" --node-binary "$bin/$variant" 2>/dev/null |
            awk -v line="$variant" '/^(promises_held|first_block_percent|mean_signing_wait_ms|all_cpu_seconds|(device|member|producer)_peak_mib) / {
                line = line " " $0 } END { print line }' &
        first=$((first + 8))
    done
    wait
    ;;
esac
