# Two bugs at the edge of a hand-over

## A seed that named a lost file for ever

A replica rebuilds a locator or a run of verdicts that all replicas have lost, often under a new name. The seed inside a parent's checkpoint kept the old name, and a file that only the seed named was not rebuilt at all.
The child could then never open, and its ids were refused.

The seed is a checkpoint too, so the parent now mends it by the same code. A logged opening can't be changed, so there each replica of the child rebuilds the files itself. `HandOverTest` has the three cases.

That also cured the planted bug "open on one copy", whose lost file was a derived one. Its story now asserts outright that the child has not opened. The rule stays, since a rebuild can take hours.

## A stamp ahead of the manual clock

A fence's stamp lies 1 ms above every earlier row, because the recount divides parent from child by stamp. A real clock has passed it by the next write. A manual one may stand still, and rows were stamped ahead of it.

| option | why not |
|---|---|
| Divide by position | The recount's slices, the seal and `verify` all go by stamps |
| Fence, or write, only once the clock moves | Growth or writes hang while nobody moves it |
| Move the clock with each fence | It changes under a program that is driving it |
| **Refuse writes until the clock is there, and move it after a second of standstill** | Built. After such a move, setting the clock to the old time again gets 400 |

`MembershipUnderFaultsTest` now grows from three nodes to five and from two click shards to seven, through a kill, a partition, a cut, a pause and an emptied disk.
