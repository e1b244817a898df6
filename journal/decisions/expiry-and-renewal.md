# Tokens that expire, and certificates that change while nodes serve

A token lasted until it was revoked, a renewed certificate took a restart, and for a lost admin token or a leaked key the manual advised a restore.

## The clock for a token's end

| option | verdict |
|---|---|
| The control shard logs a revocation at the end | Without a quorum no token expires |
| The node's own wall clock | One wrong clock honours old tokens, or refuses good ones |
| The cluster time | It stands still during a full stop, so every token would gain that time |
| The wall clocks of most nodes | One bad time server gives every sender 401, on which some drop their clicks |
| **The last two: 503 if one shows the end, and 401 if both do** | Chosen. No single wrong clock honours an expired token or costs a click |

An operator token that expires doesn't count as the "other one" that lets the last be revoked. It is also left out of the file of operators that a node trusts after a restart, which has no times.

**Release 0.3.0.** A format gate keeps such tokens out of the log until every node knows them. That was not enough. The first draft added `expires_at` to `POST /v1/tokens`, and a node of 0.3.0 answers that with 200 and a
token that never ends. So the field has its own route, to which that release answers 404.

## Renewal

| option | verdict |
|---|---|
| A signal, or a route | Every tool that renews needs a hook, and a mounted secret has none |
| Watch the folder | The files may be links into other folders |
| **Read the files each second, and compare their bytes** | Chosen. They are five small files at most, and the bytes that were checked are those that are used |

- A change is judged once two readings agree. Netty's reader skips a last block that is cut off, so half a chain would load. That has its own check.
- A node can't ask peers and clients what they will accept, so it compares with what works now: the old authorities must accept the new certificate, and the new ones the old.
- All files are taken or none. By default clients see `node.pem` too, and another cluster's would pass the clients' checks alone.
- A refusal fails `status`, so that a rolling restart stops short of a node that might not come back.

## A new authority

It takes three steps: trust both, sign with the new one, drop the old one. Each command first asks every node what it uses. Sending the files through the cluster would save the copying, but the configuration folder may be read-only, and the holder of a leaked key could do the same.

A node that drops an authority closes all its connections to peers, or a leaked key's would stay open. The first version called `close` on the channel group, with a filter. That also closes every later
connection, so all three nodes were cut off for good. `LostAdminFolderTest` found it.

## A lost admin token

| option | verdict |
|---|---|
| A route that takes a signature of `ca.key` | A second way in, and that key is usually lost with the token |
| A setting with the new hash | 0.3.0 refuses unknown settings, so it would close the way back |
| **Rewrite the hash in `cluster.def`, and restart the nodes in turn** | Chosen. It needs no code in the node, and new nodes inherit it. A node that misses the copy still takes the old token |

## Under load

[`new_authority.sh`](../experiments/new_authority.sh) follows both runbooks on three processes, while the generator sends with a token that expires.

The first run offered 25,000 attempts a second on a machine with a load average over 200, so its latencies say nothing. All 3,750,000 attempts were confirmed through `renew` and `drop-ca`, and the totals were exact. At the drop, nodes took each other for down for up to 2 s.
A node may log an `SSLProtocolException` for a connection that it has just closed. The load ended before the restarts, and the run was cut off during the third.
