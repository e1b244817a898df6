# The limit of 100,000 tokens (S8)

**Found by** a reading of the manual against the brief, made by a model. Shown in a unit test only.

## Fixed: the limit blocked a revocation

The last operator token can't be revoked until there is another, and at the limit none could be created. So a leaked one worked for good. An operator token may now pass the limit
while fewer than two work. Applying an entry must give the same state as in the release before, so the entry says that it may, in a field of format 2, once the upgrade is finished.

Test: `TokenTableTest.atTheLimitTheLastOperatorTokenCanStillBeReplaced`.

## Open: a token for each of 400,000 advertisers

Nothing was built for this; there was no time for a real attempt. Raising the constant would trade a clear refusal for crashes. With one replacement each, the list has 1.2 million changes. By
estimate they are 200 MB in the control shard's state, which is encoded and hashed whole within 10 s of any change, and several hundred more in the heap of each node, whose smallest is 256 MB.
The table has to move into files, with a lookup by hash on every node, which is a new format and an upgrade step.

Test, expected to fail: `TokenTableTest.eachOfTheAdvertisersCanHaveAToken`.
