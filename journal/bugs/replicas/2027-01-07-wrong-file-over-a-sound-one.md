# A wrong archive file was copied over a sound one

**Found by** `WrongStateTest`, in 3 of 3,600 runs, once it audited the mends amid faults again.

**How it showed.** A sound replica failed on a file that it had written itself, and replayed its log. In the third run a wrong file was replaced by a copy, and its writer told of no mend. Nothing was lost, since the log is kept until a checked file is listed.

**Cause.** While copies fail, the replicas take turns to write a segment, and each reads its own file from then on. A bit that flips after the hash is taken leaves the right name, so the next copy replaced that file unseen.

**Fix.** Before a copy would put other bytes under a name that it wrote, a replica checks its own files against the log. If they are sound it refuses the copy. If not, it tells of the mend and replays, as after any rejected file.

**Test.** `RivalFileTest`.
