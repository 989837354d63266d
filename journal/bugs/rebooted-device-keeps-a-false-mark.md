# A rebooted device kept a false Basalt height

## How it showed

An independent test of finality found it on real processes. A device's server had shown a longer false branch, and the repair included a reboot. The device waited for the false height, although all the others were warm.

## Cause

Only a warm device lowered its mark, and none became warm below its mark.

## Fix

Eight witnesses lower a cold device's mark too. With an empty disk it would have had no mark, and the same eight would have made it warm.

## Cost

None.

## Tests

`so_does_one_whose_machine_reboots_with_the_repair`.
