# Run it as root under `unshare --net`, with the loopback up. A killed device's sockets then vanish without a reset, as in a loss of power.
larkspur scenario scenario.json --out out --nodes 4 --share-derivations > out.log 2>&1 &
lab=$!; nft add table inet t; nft add chain inet t o '{ type filter hook output priority 0; }'
pid(){ for p in $(pgrep -P $lab); do grep -qa 'device-4' /proc/$p/cmdline && echo $p; done 2>/dev/null; }
while kill -0 $lab 2>/dev/null; do
  p=$(pid); if [ -n "$p" ] && [ "$(cut -d' ' -f3 /proc/$p/stat)" = T ]; then
    nft add rule inet t o 'tcp flags & rst != 0 counter drop'
    while [ -e /proc/$p ] && [ "$(cut -d' ' -f3 /proc/$p/stat 2>/dev/null)" != Z ]; do sleep 0.02; done; sleep 0.05
    nft list chain inet t o | grep counter; nft flush chain inet t o
  fi; sleep 0.5
done
