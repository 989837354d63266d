# Founding with a service, and after a reboot

## The problem

A founding mark was a private file of the user who ran `keygen`, in the machine's memory. A service runs as another user, and a reboot clears the memory. In both cases operators needed the override.

## The service

The wrong rule was that a file's owner shows who made it. The key can show that itself, so it now signs the mark. The harder half is that a service cannot delete another user's file in `/dev/shm`.

| Option | Why not, or why |
|---|---|
| A `chown` in the runbook | It is one more step to forget, and does nothing for a container. |
| A step of the unit that runs as root | It would parse the settings and the keys as root. |
| The service leaves a file that says "spent" | Then deleting a file would be unsafe, and systemd deletes a user's files there at logout. |
| A file that anyone may empty | Another user could copy the bytes first, and put them back. |
| **A file that anyone may touch, and that counts only with the time 0** | Only a file's owner can set its time back. The signature names the owner, so a copy does not count. |

It costs this: any user of the machine can spend the mark, and so send the founders to the override. A signer of 0.3.0 does not accept the new mark.
It also closes a hole. A key that signed as a service used to leave its maker's mark whole.

## The reboot

I looked for a rule that founds a network after every machine has rebooted, and that still prevents every second first seal that the mark prevents. There is none that leaves Basalt alone. Compare two stories.

1. All parties make their keys, reboot and start.
2. They start and seal a block. Before any payout, the machines reboot from copies of their disks that were taken before the start, and whoever holds the seal is out of reach.

Every disk, memory and message is the same in both, and so is Basalt. Today's rule stops the second, so it must stop the first.

| Option | Why not |
|---|---|
| A mark on disk, tied to its inode | [We had that](bugs/02-empty-disks.md#the-false-first-start). A snapshot of a disk brings it back. |
| The same, but only if all 15 devices have one | It is far less likely to fail, but the second story still makes two seals. |
| A start before the time in genesis | A restored machine can boot with the time of its snapshot. It also does nothing for a late start. |
| A transaction on Basalt before the first vote, which names each founder's process | This is sound, since the baton is spent once. But it must then precede every founding, so each network would wait for Basalt's blocks and begin with a payout of a new kind. |

What remains is to need fewer memories. Eight marks of 15 are enough, since those devices are then witnesses for the rest. So are the marks of two thirds of the weight, since those members
then [vouch](building-the-vouch.md) for devices that have all rebooted.
