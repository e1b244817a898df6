# Revocations that last

**Problem.** A node that starts without a quorum loads its tokens from any replica of the control shard, so that the shards that do have
leaders keep serving. That replica may be behind what the node had already seen, and a revoked token worked again. And the first admin
token was revoked by a setting, which a new node's configuration didn't have.

| option | why not, or why |
|---|---|
| Load only from the leader | A control shard without a quorum would stop every restarted node's clicks. |
| Keep the whole table on each node's disk | Up to 100,000 tokens rewritten at each change, or a second log. |
| Keep the table's version, and believe no replica below it | One small file, written before the node confirms a change. **Built.** |

If the file can't be written it is emptied, which needs no space, and an empty file means "believe only the leader".

The admin token's revocation is an entry of the table, with the token's hash. By name alone, a restore would bring it into a cluster
whose admin token is new, and lock its operator out. The file also says whether that token is revoked, since it must work with no quorum.
A node with no file honours it, so that `status` can explain why a new cluster has no quorum. `nodes add` and `nodes replace` therefore write an empty one.

A revocation can no longer be undone by editing a setting, so the last operator token can't be revoked. I first checked that only before
logging. `TokensTest` revoked the last two at once in 1 of 60 seeds, so applying the entry checks it too.

## The audit log

Logging every refusal would let anyone fill the disk, and a backup asks for each mebibyte apart. Equal lines within 10 s are counted
instead. A line holds only the route's pattern, a token's name and values that a handler has accepted, so the number of different
lines that a stranger can cause is bounded by the routes.
