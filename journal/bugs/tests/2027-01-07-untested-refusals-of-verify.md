# Checks of `verify` that no test missed (T13)

**Found by** [mutation testing](../../measurements/2027-01-06-mutation-testing.md), which had covered a quarter of `verify`, and by a reading of each of its refusals against the tests, made by a model.

**How it showed.** These checks had no test that they alone fail. All of them were right.

| check | the forgery that it now meets |
|---|---|
| A footer's number of rows, also in `empty/`; its count of nulls; its least and greatest text; a Bloom filter | Footers that are written anew with one lie each |
| An invoice's `clicks` and `voided` are its lines', and lines have an invoice | Each figure raised alone; one invoice deleted |
| Only a seal of format 1 may have invoices without a salt | The two columns dropped under format 2 |
| An advertiser is in its own ledger shard | Two shards that change places, in the seal too |
| Entries have a publish | No publishes |
| The seals of `--earlier` lead back, also past the first | A changed seal two days before |
| `SHA256SUMS` names each file once | A second line for the seal |
| One carried file of each kind, rightly named | A second one, and a misnamed one, that the seal names |

**Tests.** In `SealAndAuditTest` and `CarriedRowsTest`. With all these checks taken out by hand, the new cases failed and the old ones passed.

**What failed.** A second run of PIT on a busy machine reported 23 of about 400 mutants in 18 minutes, and was stopped. Two survived, both in `SealedPeriod.dayStartsMs`: one more day in the list, which changes nothing, and the
choice of the seal's own lengths of days, whose test the profile doesn't run. So `verify` still has no whole score. A carried row whose stamp is before an earlier export's last also has no test of its own.
