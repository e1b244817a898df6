# The simulation did not wait the five minutes that a word can take

**Found by** CI. In one schedule of `RestoreTest`'s hundred, a backup's request was never answered after the faults had healed.

**How it showed.** At 6 s no node could read any file, for a while. At 41 s one node got other disks, and the two others lost power. They were a bare majority, and the operator gave them a word every 4 s, in vain.

**Cause.** [A new rule](../lost-history/2027-01-10-undone-move.md) refuses a word for 5 minutes after a move, and an unreadable `arrival` counts as a move. That is as designed, since nothing else shows when the folder came. But a healed cluster has 90 s to recover.
On real machines these two nodes would have waited anyway, having rebooted. The simulation leaves that wait out by keeping a host's name, and its damage had found the other way in.

| option | result |
|---|---|
| Random damage spares that one file | Chosen. No limit or seed changes, and every file that was damaged before the rule still is. `BootMarksTest` has the damaged note |
| More patience while a word is refused | Not built. Each of many waits would need it, and it could excuse other stalls |
| A damaged note counts as no move | Not built. It guesses, and a wrong guess loses clicks |
| Undo the rule | It would bring back the loss that it ends |

**Left.** No schedule has a damaged note beside a bare majority. A read error that passes still costs a word 5 minutes.

**An independent reading** confirmed the cause. With the damage and 300 s more patience, the backup was answered 4 s after the wait had ended, and the schedule kept every invariant.
It judged the change as strict as the simulation was before the rule. It spares the file in every schedule, which is a little more than it must.
