# Sharing a cold folder

**Problem.** Two clusters with one `cold.dir` both wrote `node-1/ledger-0/` under the same names, and the first then served the second's
amount as its sealed invoice. Each block of the other file has a right checksum, so no read noticed. A start checks only sizes.

| option | why not, or why |
|---|---|
| A label file that claims the folder | The second cluster could never move its files, and a rehearsal of a restore is just such a cluster. |
| The cluster's id in the path | Enough for two clusters, but not for a copy of a node, or a replaced machine that boots again. |
| That, and the file's checksum in its name | Whoever writes that name writes the same bytes. The wrong disk mounted shows as missing files. **Built.** |

Links that exist already point to names without a checksum, where the damage may have been done. Such a file is read through before a
replica starts, and then copied to its new name. If it is wrong only the link is dropped, since the file is somebody's. My first version
kept the link until the move, and a one-node cluster, with no replica to copy from, went on reading the other cluster's statement. For the same
reason the old copy is left for the operator to delete: a restored cluster has the same bytes under the same name, and links to them too.
