# Tokens

Tokens must have roles and be revocable, and yet the control shard may never be on the path of a click or a dashboard read.
Nothing here needed measuring: a SHA-256 and a map lookup are about 1% of a one-click request in the profile.

| option | why not, or why |
|---|---|
| Ask the control shard for each request | Puts it on every path. Not built. |
| Signed tokens, such as JWT | Revoking still needs a list on each node, and a signing key on each node can mint any token. Not built. |
| A table of hashes in the control shard, copied to each node | One mechanism for creating and revoking, and no node holds a secret. **Built.** |

Secrets are 192 random bits, so a plain SHA-256 is enough, and a slow hash would only be a way to burn our CPU. The node that is
asked makes the secret and sends on only its hash.

The table is a list of changes, and a node asks for those after its version: every 2 s, and at once when the node that made a
change tells it to. The answer to the operator lists the nodes that didn't confirm. Leases would bound how long a cut-off node
honours a revoked token, but then a control shard without a quorum would stop all clicks, so there are none.

Three cases need care, and my first draft missed the second:
- Answers can overtake each other, and an old one would have brought a revoked token back. Changes below the node's version are skipped.
- A table that is half loaded has a token's creation and not yet its revocation. Nothing is taken from it until it is whole.
- A node that restarts without the control shard would have answered 401 to good tokens, and senders drop clicks on 401. It
  answers 503 unless it has heard from the leader in the last 10 s, and meanwhile loads the table from any replica.

The admin token stays in the configuration, so that `clickledger status` works without a quorum. The price is that revoking it takes
the setting `admin.token` and a rolling restart. The table is bounded at 100,000 tokens because it is part of each control checkpoint; one for each of 400,000
advertisers would need it in files.

A route is for operators alone until it says otherwise, and `RolesTest` fails on any route that its table doesn't list.
