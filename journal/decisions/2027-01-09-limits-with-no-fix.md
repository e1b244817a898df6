# Six admitted limits that have no fix

The review of what 0.4.0 admits claimed that these can't be fixed. Each claim was checked by argument, and nothing was run.
A limit has no fix if a right case and a wrong case give the program the same input, or if no copy of the data is left.

| row | the limit | the two cases | verdict |
|---|---|---|---|
| A11 | `feed --follow` under `copytruncate` loses entries from its file | The rotator copies the file and then empties it. The command sees only an empty file, whether the copy has its last page or not. Writing that page again would double it in the other case | No fix that is exact. Renaming loses nothing, and the ledger still has the entries |
| A12, loss | A restore loses what followed its snapshot | All disks are gone, so no copy is left | No fix. The gap is named, and can be replayed |
| A12, ids | A restore uses entry ids again for other figures | The new cluster can't know which ids the old one gave out | **The claim is too strong.** The series could be part of an entry's id. That changes the API and every stored reference, so it was left open, and [fixed later](../bugs/backups/2027-01-08-entry-ids-after-a-restore.md) |
| A17 | Senders that share the machines' wrong time make the cluster seal the future | After a full stop, every clock that the cluster can see says the same as after a true outage of that length | No fix, unless every outage waits for an operator, which the promise of recovery forbids |
| A18 | A stale admin folder founds a second, empty cluster | All machines and the admin folder hold the very bytes that they held before the first founding, and the old nodes are out of reach | No fix without a store outside all of them. The two sides refuse each other once they meet |
| A19 | A file that is cut in its last value, a rounded id, or an unquoted separator in a padded file is misread | Each damaged file is also a valid file with other values. Many programs write no last line break, so demanding one would refuse sound files | No fix. Gzip and quoting prevent them |
| A39, reboot | A reboot beside a bare majority stops service | The rebooted machine holds the same bytes as one that was put back from an image, and the only witness is away | No fix that keeps confirmed clicks. The node waits |
| A39, size | Past ten nodes, not any minority may fail | To survive any minority, each shard needs a replica on nearly every node, so more nodes would add no capacity | A choice, which `init` and `nodes` make the operator state |
