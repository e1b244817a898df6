# A removed portal key or replaced admin token could go on working

A36. **Found by** the independent review of what 0.4.0 admits, which a model made by reading its manual, journal and code.

**How it showed.** The key works until the node restarts, and the token on a node that did not get the new `cluster.def`. The review did not run it.

**Cause.** A node read `portal.keys` only as it started, and the token's replacement was not logged.

**Fix of the keys.** A node reads the file each second. New keys remember no token. An unusable file means 503 for signed tokens, and not the old keys, since emptying or deleting it may be meant to remove one.

**Fix of the token.** `token reset-admin` adds the old hash to a file, `replaced-admins`. Any one node that starts with it creates a token with that hash, and revokes it. Nodes already refuse an admin token whose hash is revoked,
so no format changes. An operator who copies only `cluster.def` is no better off than before.

| option, none of them built | why it lost |
|---|---|
| A node logs its hash, and one that is new to the table replaces the others | Nothing says which of two is newer, so a node that missed the copy could revoke the true one |
| The old hashes in `cluster.def` | The release before could not read it, which closes the way back |
| Revoke `admin` with the old hash | The table refuses that while there is no other operator token, which is the very case, and has only one place for that name |

**Tests.** `SignedTokensTest.aRemovedKeysTokenEndsWithIt` and `TokenRoutesTest.aReplacedAdminTokenEndsOnANodeThatMissedTheNewDefinition`. Both cases were also run on real nodes.
